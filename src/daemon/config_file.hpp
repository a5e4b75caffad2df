#pragma once

#include <toml++/toml.h>

#include "daemon/config.hpp"

namespace tidemesh::shell {

struct Source {
  std::string path;
  std::string folder;  // where relative paths start, with its last slash
};

// A value in the file. Its methods throw a ConfigError that says where it is, and why it will not do.
class Value {
 public:
  Value(const Source& file, std::string_view key, const toml::node& node)
      : file_(&file), key_(key), node_(&node) {}

  [[noreturn]] void refuse(std::string_view cause) const;

  bool is_list() const { return node_->is_array(); }
  std::vector<Value> list(size_t most) const;
  bool flag() const;
  int64_t number(int64_t least, int64_t most) const;
  double decimal(double least, double most) const;
  std::string text() const;
  // From the folder of the configuration file.
  std::string path() const;
  // The place in `words` of the one that it is, in any letter case.
  size_t one_of(std::initializer_list<std::string_view> words) const;

 private:
  const Source* file_;
  std::string_view key_;
  const toml::node* node_;
};

class ConfigFile {
 public:
  // Refuses any key that is not in `keys`.
  ConfigFile(const std::string& path, const std::string& original, std::span<const std::string_view> keys);

  // The keys of that file take the place of this one's.
  void override_with(const std::string& path, std::span<const std::string_view> keys);
  // The same for those that are wanted. It may have any others.
  void override_in_part(const std::string& path, const std::function<bool(std::string_view)>& wanted);
  std::optional<Value> find(std::string_view key) const;
  Value require(std::string_view key, std::string_view example) const;
  // Its keys and values, in a form that no comment, spacing or order changes.
  std::string meaning() const;

 private:
  ConfigFile(const std::string& path, const std::string& original);

  Source source_;
  toml::table table_;
  std::vector<ConfigFile> overrides_;
};

// Without its byte order mark, and as UTF-8.
std::string read_saved_text(const std::string& path);

}  // namespace tidemesh::shell
