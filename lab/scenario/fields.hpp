#pragma once

#include <nlohmann/json.hpp>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "scenario/scenario.hpp"

namespace tidemesh::lab {

// These check one JSON value, and throw BadInput with `key` in the message.
double as_number(const nlohmann::json& value, std::string_view key, double low, double high);
uint64_t as_whole(const nlohmann::json& value, std::string_view key, uint64_t low = 0,
                  uint64_t high = UINT64_MAX);

// The keys of one line. It remembers which were asked for, so that a misspelt one is never ignored.
// A null value counts as left out.
class Fields {
 public:
  explicit Fields(const std::string& line);

  bool has(std::string_view key) const;
  const nlohmann::json* find(std::string_view key);
  const nlohmann::json& need(std::string_view key);

  std::optional<double> number(std::string_view key, double low, double high);
  std::optional<uint64_t> whole(std::string_view key, uint64_t low, uint64_t high);
  std::optional<Duration> milliseconds(std::string_view key);
  bool flag(std::string_view key, bool otherwise);
  std::string text(std::string_view key);
  const nlohmann::json& list(std::string_view key);
  // The position of the value in `words`.
  size_t word(std::string_view key, std::span<const std::string_view> words);

  void refuse_unknown() const;

 private:
  struct Field {
    std::string key;
    nlohmann::json value;
    bool asked;
  };
  std::vector<Field> fields_;
};

}  // namespace tidemesh::lab
