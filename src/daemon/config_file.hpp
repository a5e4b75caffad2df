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

  nlohmann::json json() const;
  const std::string& origin() const { return file_->path; }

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

  // Errors call it by that name.
  static ConfigFile of_text(const std::string& name, std::string text);

  using KeyFilter = std::function<bool(std::string_view)>;
  // The keys of that file take the place of this one's.
  void override_with(const std::string& path, std::span<const std::string_view> keys);
  // The same for those that are wanted, on which earlier overrides then have no say. It may have any others.
  void override_in_part(const std::string& path, KeyFilter wanted);
  void override_in_part(ConfigFile other, KeyFilter wanted);
  std::optional<Value> find(std::string_view key) const;
  Value require(std::string_view key, std::string_view example) const;
  // Its keys and values, in a form that no comment, spacing or order changes.
  std::string meaning() const;
  // Those of its own keys, as a file with no comments. Their values must have been checked.
  std::string text_of(std::span<const std::string_view> keys) const;
  // A sentence for each of its keys to which an override gives another value.
  std::vector<std::string> overridden() const;

 private:
  ConfigFile(Source source, toml::table table);
  const ConfigFile& file_for(std::string_view key) const;

  Source source_;
  std::shared_ptr<const toml::table> table_;  // a copy would lose the numbers of its lines
  KeyFilter wanted_;                          // of an override
  std::vector<ConfigFile> overrides_;         // the latest first
};

// Throws unless the file has some keys, and an update may set them all.
void check_keys_of_update(const std::string& path);

// Without its byte order mark, and as UTF-8.
std::string read_saved_text(const std::string& path);

}  // namespace tidemesh::shell
