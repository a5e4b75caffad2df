#include "daemon/config_file.hpp"

#include <fmt/ranges.h>
#include <strings.h>

#include <nlohmann/json.hpp>

#include "linux/io/text.hpp"

namespace tidemesh::shell {
namespace {

[[noreturn]] void refuse_at(const std::string& file, const toml::source_region& where,
                            std::string_view cause) {
  throw ConfigError(fmt::format("{}:{}: {}", file, where.begin.line, cause));
}

// toml++ recurses once for each part of a dotted key, with no limit of its own.
std::string with_few_dots(std::string text, const std::string& file) {
  constexpr size_t kMaxDots = 2000;
  size_t dots = 0;
  size_t line = 1;
  for (const char c : text) {
    line += c == '\n' ? 1 : 0;
    if (c == '.' && ++dots > kMaxDots) {
      throw ConfigError(fmt::format("{}:{}: the file has more than {} dots by this line; no key has any",
                                    file, line, kMaxDots));
    }
  }
  return text;
}

std::string meaning_of(const toml::node& value) {
  if (const toml::array* list = value.as_array()) {
    std::string items;
    for (const toml::node& item : *list) items += meaning_of(item) + '\t';
    return items;
  }
  if (value.is_boolean()) return value.value_or(false) ? "true" : "false";
  return value.is_number() ? fmt::format("{}", value.value_or(0.0)) : value.value_or(std::string());
}

// For every type that a key takes, JSON is also TOML.
nlohmann::json json_of(const toml::node& value) {
  if (const toml::array* list = value.as_array()) {
    nlohmann::json items = nlohmann::json::array();
    for (const toml::node& item : *list) items.push_back(json_of(item));
    return items;
  }
  if (value.is_boolean()) return value.value_or(false);
  if (value.is_integer()) return value.value_or(int64_t{});
  if (value.is_number()) return value.value_or(0.0);
  return value.value_or(std::string());
}

std::string folder_with_slash(const std::string& path) { return path.substr(0, path.rfind('/') + 1); }

toml::table parse_text(const std::string& name, std::string text) try {
  return toml::parse(with_few_dots(std::move(text), name));
} catch (const toml::parse_error& error) {
  refuse_at(name, error.source(), error.description());
}

toml::table parse_file(const std::string& path) try {
  return parse_text(path, read_saved_text(path));
} catch (const std::system_error& error) {
  throw ConfigError(error.what());
}

}  // namespace

std::string read_saved_text(const std::string& path) {
  std::string text = os::read_text(path);
  if (text.starts_with("\xff\xfe") || text.starts_with("\xfe\xff")) {
    throw ConfigError(path + ":1: this file is UTF-16; save it as UTF-8");
  }
  if (text.starts_with("\xef\xbb\xbf")) text.erase(0, 3);
  return text;
}

void Value::refuse(std::string_view cause) const {
  refuse_at(file_->path, node_->source(), fmt::format("{}: {}", key_, cause));
}

nlohmann::json Value::json() const { return json_of(*node_); }

std::vector<Value> Value::list(size_t most) const {
  if (!is_list()) refuse("must be a list, in [ and ]");
  std::vector<Value> values;
  for (const toml::node& item : *node_->as_array()) values.emplace_back(*file_, key_, item);
  if (values.size() > most) refuse(fmt::format("has {} entries, and the most is {}", values.size(), most));
  return values;
}

bool Value::flag() const {
  if (!node_->is_boolean()) refuse("must be true or false, without quotes");
  return node_->as_boolean()->get();
}

int64_t Value::number(int64_t least, int64_t most) const {
  const std::optional<int64_t> value = node_->value_exact<int64_t>();
  if (!value || *value < least || *value > most)
    refuse(fmt::format("must be a whole number from {} to {}", least, most));
  return *value;
}

double Value::decimal(double least, double most) const {
  const std::optional<double> value = node_->value<double>();
  if (!value || !(*value >= least && *value <= most))
    refuse(fmt::format("must be a number from {} to {}", least, most));
  return *value;
}

std::string Value::text() const {
  if (node_->is_array()) refuse("takes one value in quotes, and not a list");
  if (!node_->is_string()) refuse("must be text, in quotes");
  const std::string_view value = os::trim(node_->as_string()->get());
  if (value.empty()) refuse("must not be empty");
  if (std::ranges::any_of(value, [](unsigned char c) { return c < ' '; }))
    refuse("must not hold control characters");
  return std::string(value);
}

std::string Value::path() const {
  const std::string value = text();
  return value.starts_with('/') ? value : file_->folder + value;
}

size_t Value::one_of(std::initializer_list<std::string_view> words) const {
  const std::string value = text();
  const auto* found = std::ranges::find_if(words, [&](std::string_view word) {
    return strcasecmp(std::string(word).c_str(), value.c_str()) == 0;
  });
  if (found == words.end())
    refuse(fmt::format(R"(must be "{}", not "{}")", fmt::join(words, R"(" or ")"), value));
  return found - words.begin();
}

ConfigFile::ConfigFile(Source source, toml::table table)
    : source_(std::move(source)), table_(std::make_shared<const toml::table>(std::move(table))) {}

ConfigFile::ConfigFile(const std::string& path, const std::string& original,
                       std::span<const std::string_view> keys)
    : ConfigFile({path, folder_with_slash(original)}, parse_file(path)) {
  for (const auto& [key, value] : *table_) {
    if (std::ranges::count(keys, key.str()) != 0) continue;
    refuse_at(path, key.source(),
              fmt::format(R"(unknown key "{}"; the keys are {})", key.str(), fmt::join(keys, ", ")));
  }
}

ConfigFile ConfigFile::of_text(const std::string& name, std::string text) {
  return {{name, ""}, parse_text(name, std::move(text))};
}

void ConfigFile::override_with(const std::string& path, std::span<const std::string_view> keys) {
  override_in_part({path, source_.folder, keys}, [](std::string_view) { return true; });
}

void ConfigFile::override_in_part(const std::string& path, KeyFilter wanted) {
  override_in_part({{path, source_.folder}, parse_file(path)}, std::move(wanted));
}

void ConfigFile::override_in_part(ConfigFile other, KeyFilter wanted) {
  other.wanted_ = std::move(wanted);
  overrides_.insert(overrides_.begin(), std::move(other));
}

const ConfigFile& ConfigFile::file_for(std::string_view key) const {
  const auto other =
      std::ranges::find_if(overrides_, [&](const ConfigFile& each) { return each.wanted_(key); });
  return other != overrides_.end() && other->table_->contains(key) ? *other : *this;
}

std::optional<Value> ConfigFile::find(std::string_view key) const {
  const ConfigFile& file = file_for(key);
  const toml::node* node = file.table_->get(key);
  if (node == nullptr) return std::nullopt;
  return Value(file.source_, key, *node);
}

std::string ConfigFile::text_of(std::span<const std::string_view> keys) const {
  std::string text;
  for (const std::string_view key : keys) {
    if (const toml::node* node = table_->get(key)) text += fmt::format("{}={}\n", key, json_of(*node).dump());
  }
  return text;
}

std::vector<std::string> ConfigFile::overridden() const {
  std::vector<std::string> sentences;
  for (const auto& [key, value] : *table_) {
    const ConfigFile& file = file_for(key.str());
    if (meaning_of(*file.table_->get(key.str())) != meaning_of(value))
      sentences.push_back(
          fmt::format("{} has no effect, since it is overridden by {}", key.str(), file.source_.path));
  }
  return sentences;
}

std::string ConfigFile::meaning() const {
  std::string text;
  for (const auto& [key, value] : *table_) text += fmt::format("{}={}\n", key.str(), meaning_of(value));
  return text;
}

Value ConfigFile::require(std::string_view key, std::string_view example) const {
  const std::optional<Value> value = find(key);
  if (!value)
    throw ConfigError(
        fmt::format("{}:1: {} is missing; add a line such as {} = {}", source_.path, key, key, example));
  return *value;
}

std::optional<Config> places_in(const std::string& path) try {
  const toml::table table = parse_file(path);
  const Source source{path, folder_with_slash(path)};
  Config places;
  for (const auto& [key, place] :
       {std::pair("state_dir", &places.state_dir), {"control_socket", &places.control_socket}}) {
    if (const toml::node* node = table.get(key)) *place = Value(source, key, *node).path();
  }
  return places;
} catch (const ConfigError&) {
  return std::nullopt;
}

void check_keys_of_update(const std::string& path) {
  const toml::table table = parse_file(path);
  if (table.empty())
    throw ConfigError(path + " has no settings; to drop those of the last bundle, leave --settings out");
  const auto refuse = [&](std::initializer_list<std::string_view> keys, std::string_view cause) {
    for (const std::string_view key : keys) {
      if (const toml::node* node = table.get(key)) Value({path, ""}, key, *node).refuse(cause);
    }
  };
  refuse({"pool", "ipv6", "routes", "mac_algorithm"},
         "routers that differ in it stay apart, so it needs a switch");
  refuse({"key_file", "authentication", "operator_key"}, "keys change only by a reload");
  refuse({"name", "position", "state_dir", "control_socket", "uplink_preference", "uplink_kbps"},
         "it is each router's own, so an update cannot set it");
}

}  // namespace tidemesh::shell
