#include "procs/event_line.hpp"

#include <boost/container/static_vector.hpp>
#include <charconv>

#include "commands/json.hpp"

namespace tidemesh::lab::procs {
namespace {

// The fields of an object whose values hold no comma, quotation mark or object.
class Scanner {
 public:
  explicit Scanner(std::string_view line) : sound_(line.starts_with("{\"") && line.ends_with('}')) {
    for (size_t at = 2; sound_ && at < line.size();) {
      const size_t colon = line.find("\":", at);
      const size_t end = std::min(line.find(",\"", colon), line.size() - 1);
      sound_ = colon < end && fields_.size() < fields_.capacity();
      if (!sound_) return;
      std::string_view value = line.substr(colon + 2, end - colon - 2);
      if (value.size() >= 2 && value.front() == '"') value = value.substr(1, value.size() - 2);
      fields_.emplace_back(line.substr(at, colon - at), value);
      at = end + 2;
    }
  }

  bool sound() const { return sound_; }
  void operator()(std::string_view name, auto& value) {
    const auto field = std::ranges::find(fields_, name, &Field::first);
    sound_ = sound_ && field != fields_.end() && take(field->second, value);
  }

 private:
  using Field = std::pair<std::string_view, std::string_view>;

  template <class Number, class... Base>
  static bool take_number(std::string_view text, Number& value, Base... base) {
    const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value, base...);
    return error == std::errc() && end == text.data() + text.size();
  }
  template <class Address>
  static bool take_parsed(const std::optional<Address>& parsed, Address& value) {
    value = parsed.value_or(Address{});
    return parsed.has_value();
  }

  static bool take(std::string_view text, uint32_t& value) { return take_number(text, value); }
  static bool take(std::string_view text, double& value) { return take_number(text, value); }
  static bool take(std::string_view text, Ipv4& value) { return take_parsed(parse_ipv4(text), value); }
  static bool take(std::string_view text, Mac& value) { return take_parsed(parse_mac(text), value); }
  static bool take(std::string_view /*text*/, std::string_view& /*detail*/) { return false; }
  static bool take(std::string_view text, bool& value) {
    value = text == "true";
    return value || text == "false";
  }
  static bool take(std::string_view text, RouterId& value) {
    boost::container::static_vector<char, 2 * sizeof value> digits;
    for (const unsigned char letter : text) {
      if (std::isxdigit(letter) == 0) continue;
      if (digits.size() == digits.capacity()) return false;
      digits.push_back(static_cast<char>(letter));
    }
    return take_number({digits.data(), digits.size()}, value.value, 16);
  }
  static bool take(std::string_view text, EventKind& value) {
    using enum EventKind;
    static const auto kKinds = [] {
      std::map<std::string, EventKind, std::less<>> kinds;
      for (const EventKind kind : {lease, declined, revoked, expired, location, conflict, clone})
        kinds[Json(kind)] = kind;
      return kinds;
    }();
    const auto found = kKinds.find(text);
    if (found != kKinds.end()) value = found->second;
    return found != kKinds.end();
  }

  bool sound_;
  boost::container::static_vector<Field, 12> fields_;
};

}  // namespace

std::optional<std::pair<Time, Event>> scan_event(std::string_view line) {
  Scanner scanner(line);
  Event event;
  double seconds = 0;
  scanner("t", seconds);
  json_fields::list(event, scanner);
  if (!scanner.sound()) return std::nullopt;
  return std::pair(Time{std::chrono::round<Duration>(std::chrono::duration<double>(seconds))}, event);
}

}  // namespace tidemesh::lab::procs
