#pragma once

#include <ranges>

#include "base/random.hpp"
#include "ownership/messages.hpp"

namespace tidemesh::model {

// Folds any value that lists its members in fields() into 64 bits.
class Hash {
 public:
  template <typename T>
  static uint64_t of(const T& value) {
    Hash hash;
    hash.add(value);
    return hash.sum_;
  }

 private:
  void word(uint64_t number) { sum_ = mix(sum_ + number + 1); }

  void add(Ipv4 address) { word(address.value); }
  void add(Mac mac) { word(mac.number()); }
  void add(RouterId id) { word(id.value); }
  void add(Time time) { word(time.time_since_epoch().count()); }
  void add(Duration span) { word(span.count()); }
  void add(const table::Claim& c) {
    add(std::tuple(c.name(), c.until, c.renewed, c.ended_at, c.state, c.deadline.era, c.deadline.stamp,
                   c.length.count(), c.doubted));
  }

  template <typename T>
  void add(const T& value) {
    if constexpr (std::is_scalar_v<T>) {
      word(static_cast<uint64_t>(value));
    } else if constexpr (wire::Record<T>) {
      add(const_cast<T&>(value).fields());
    } else if constexpr (std::ranges::range<T>) {
      word(std::size(value));
      for (const auto& item : value) add(item);
    } else if constexpr (requires { value.has_value(); }) {
      word(value.has_value());
      if (value) add(*value);
    } else if constexpr (requires { value.index(); }) {
      word(value.index());
      std::visit([this](const auto& held) { this->add(held); }, value);
    } else {
      std::apply([this](const auto&... member) { (this->add(member), ...); }, value);
    }
  }

  uint64_t sum_ = 0;
};

}  // namespace tidemesh::model
