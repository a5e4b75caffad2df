#pragma once

#include <fmt/compile.h>

#include <functional>

#include "commands/replies.hpp"

namespace tidemesh::shell {

// Writes an object's fields straight into a line, for the lists and streams that are long. Building a Json
// first costs several times as much. Routers and interfaces get their names too, as by Control::named().
class JsonText {
 public:
  struct Names {
    std::function<Json(RouterId)> of_router;
    std::function<std::string_view(InterfaceId)> of_interface;
  };

  JsonText(std::string& out, const Names& names) : out_(out), names_(names) { out_ += '{'; }
  void end_line() { out_ += "}\n"; }

  template <json_fields::Listed T>
  void add_fields(T view) {
    json_fields::list(view, *this);
  }

  template <typename T>
  void operator()(std::string_view name, const T& value) {
    out_.append(out_.back() == '{' ? "\"" : ",\"").append(name).append("\":");
    write(value);
  }
  void operator()(std::string_view name, RouterId id) {
    operator()<RouterId>(name, id);
    (*this)("router_name", names_.of_router(id));
  }

 private:
  template <typename T>
  void write(const T& value) {
    if constexpr (json_fields::Listed<T>) {
      out_ += '{';
      add_fields(value);
      if constexpr (std::same_as<T, NextHop>) (*this)("name", names_.of_interface(value.interface));
      out_ += '}';
    } else if constexpr (std::integral<T>) {
      out_ += fmt::format(FMT_COMPILE("{}"), value);
    } else if constexpr (requires { tidemesh::to_string(value); }) {
      out_.append(1, '"').append(tidemesh::to_string(value)).append(1, '"');
    } else {
      write(Json(value));
    }
  }
  template <typename T>
  void write(const std::optional<T>& value) {
    value ? write(*value) : write(Json());
  }
  void write(Seconds value) { write(value.count()); }
  void write(Duration value) {
    const Duration size = std::chrono::abs(value);
    out_ += fmt::format(FMT_COMPILE("{}{}.{:06}"), value < 0s ? "-" : "", size / 1s, (size % 1s).count());
  }
  void write(const Json& value) {
    const auto is_plain = [](char c) { return c >= ' ' && c <= '~' && c != '"' && c != '\\'; };
    const auto* text = value.get_ptr<const std::string*>();
    if (text != nullptr && std::ranges::all_of(*text, is_plain)) {
      out_.append(1, '"').append(*text).append(1, '"');
    } else {
      out_ += value.is_null() ? "null" : value.dump(-1, ' ', false, Json::error_handler_t::replace);
    }
  }

  std::string& out_;
  const Names& names_;
};

}  // namespace tidemesh::shell
