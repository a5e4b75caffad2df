#include "scenario/fields.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>

#include "scenario/words.hpp"

namespace tidemesh::lab {
namespace {

using nlohmann::json;

[[noreturn]] void refuse(const json& value, std::string_view key, std::string_view wanted) {
  const std::string shown = value.is_structured() ? fmt::format("an {}", value.type_name()) : value.dump();
  throw BadInput(fmt::format("\"{}\" must be {}, not {:.60}", key, wanted, shown));
}

std::string lower(const std::string& text) { return boost::to_lower_copy(text, std::locale::classic()); }

}  // namespace

double as_number(const json& value, std::string_view key, double low, double high) {
  if (!value.is_number() || value.get<double>() < low || value.get<double>() > high) {
    refuse(value, key, fmt::format("a number from {} to {}", low, high));
  }
  return value.get<double>();
}

uint64_t as_whole(const json& value, std::string_view key, uint64_t low, uint64_t high) {
  const auto exact = [](double x) { return x >= 0 && x < 0x1p53 && x == std::floor(x); };
  const bool whole = value.is_number_unsigned() || (value.is_number() && exact(value.get<double>()));
  if (!whole || value.get<uint64_t>() < low || value.get<uint64_t>() > high) {
    refuse(value, key,
           high == UINT64_MAX ? fmt::format("a whole number of {} or more", low)
                              : fmt::format("a whole number from {} to {}", low, high));
  }
  return value.get<uint64_t>();
}

Fields::Fields(const std::string& line) {
  json object;
  try {
    object = json::parse(line);
  } catch (const json::parse_error& error) {
    throw BadInput(
        fmt::format("not valid JSON at column {}; each line must be one whole object, in UTF-8", error.byte));
  } catch (const json::out_of_range&) {
    throw BadInput("a number is too large");
  }
  if (!object.is_object()) throw BadInput(fmt::format("expected a JSON object, not {}", object.type_name()));
  for (auto& [key, value] : object.get_ref<json::object_t&>()) {
    if (!value.is_null()) fields_.push_back({lower(key), std::move(value), false});
  }
}

bool Fields::has(std::string_view key) const { return std::ranges::count(fields_, key, &Field::key) != 0; }

const json* Fields::find(std::string_view key) {
  const auto field = std::ranges::find(fields_, key, &Field::key);
  if (field == fields_.end()) return nullptr;
  field->asked = true;
  return &field->value;
}

const json& Fields::need(std::string_view key) {
  const json* value = find(key);
  if (value == nullptr) throw BadInput(fmt::format("\"{}\" is missing", key));
  return *value;
}

std::optional<double> Fields::number(std::string_view key, double low, double high) {
  const json* value = find(key);
  return value != nullptr ? std::optional(as_number(*value, key, low, high)) : std::nullopt;
}

std::optional<uint64_t> Fields::whole(std::string_view key, uint64_t low, uint64_t high) {
  const json* value = find(key);
  return value != nullptr ? std::optional(as_whole(*value, key, low, high)) : std::nullopt;
}

std::optional<Duration> Fields::milliseconds(std::string_view key) {
  const auto value = number(key, 0, 1e9);
  return value ? std::optional(from_seconds(*value / 1e3)) : std::nullopt;
}

bool Fields::flag(std::string_view key, bool otherwise) {
  const json* value = find(key);
  if (value == nullptr) return otherwise;
  if (!value->is_boolean()) refuse(*value, key, "true or false");
  return value->get<bool>();
}

std::string Fields::text(std::string_view key) {
  const json& value = need(key);
  if (!value.is_string()) refuse(value, key, "a string");
  return value.get<std::string>();
}

const json& Fields::list(std::string_view key) {
  const json& value = need(key);
  if (!value.is_array()) refuse(value, key, "a list");
  return value;
}

size_t Fields::word(std::string_view key, std::span<const std::string_view> words) {
  const auto found = std::ranges::find(words, lower(text(key)));
  if (found == words.end()) refuse(need(key), key, fmt::format("one of {}", fmt::join(words, ", ")));
  return found - words.begin();
}

void Fields::refuse_unknown() const {
  for (const Field& field : fields_) {
    if (!field.asked) throw BadInput(fmt::format("unknown key {:.60}", json(field.key).dump()));
  }
}

}  // namespace tidemesh::lab
