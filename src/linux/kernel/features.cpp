#include "linux/kernel/features.hpp"

#include <linux/ethtool.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <array>
#include <bit>

namespace tidemesh::os {
namespace {

constexpr size_t kBits = 32;

// Each request is a few words, then an array. Their structs are not valid C++.
constexpr size_t kBlocksAt = 2;
constexpr size_t kStateWords = 4;   // available, requested, active, fixed
constexpr size_t kChangeWords = 2;  // which, and to what

}  // namespace

Features::Features() : socket_(open_socket(AF_INET, SOCK_DGRAM, 0)) {
  const auto sets = std::bit_cast<std::array<uint32_t, 2>>(uint64_t{1} << ETH_SS_FEATURES);
  std::vector<uint32_t> count{ETHTOOL_GSSET_INFO, 0, sets[0], sets[1], 0};
  if (!ask("lo", count)) fail(errno, "cannot count the kernel's offloads");
  std::vector<uint32_t> strings{ETHTOOL_GSTRINGS, ETH_SS_FEATURES, count.back()};
  const size_t start = strings.size();
  constexpr size_t kName = ETH_GSTRING_LEN / sizeof(uint32_t);
  strings.resize(start + count.back() * kName);
  if (!ask("lo", strings)) fail(errno, "cannot list the kernel's offloads");
  for (size_t at = start; at < strings.size(); at += kName) {
    const char* name = reinterpret_cast<const char*>(&strings[at]);
    names_.emplace_back(name, std::find(name, name + ETH_GSTRING_LEN, '\0'));
  }
}

bool Features::ask(const std::string& link, std::vector<uint32_t>& words) const {
  ifreq request{};
  link.copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_data = reinterpret_cast<char*>(words.data());
  return ioctl(socket_.get(), SIOCETHTOOL, &request) >= 0;
}

size_t Features::number_of(std::string_view feature) const {
  return std::ranges::find(names_, feature) - names_.begin();
}

std::vector<uint32_t> Features::request(uint32_t command, size_t words_per_block) const {
  const uint32_t blocks = (names_.size() + kBits - 1) / kBits;
  std::vector<uint32_t> words{command, blocks};
  words.resize(kBlocksAt + blocks * words_per_block);
  return words;
}

std::vector<std::string> Features::which_are_on(const std::string& link,
                                                std::span<const std::string_view> features) const {
  std::vector<std::string> on;
  std::vector<uint32_t> state = request(ETHTOOL_GFEATURES, kStateWords);
  if (!ask(link, state)) return on;
  for (const std::string_view feature : features) {
    const size_t number = number_of(feature);
    if (number < names_.size() &&
        (state[kBlocksAt + number / kBits * kStateWords + 2] >> number % kBits & 1) != 0)
      on.emplace_back(feature);
  }
  return on;
}

bool Features::set(const std::string& link, std::string_view feature, bool on) const {
  const size_t number = number_of(feature);
  if (number == names_.size()) return false;
  std::vector<uint32_t> change = request(ETHTOOL_SFEATURES, kChangeWords);
  const size_t block = kBlocksAt + number / kBits * kChangeWords;
  change[block] = 1U << number % kBits;
  change[block + 1] = on ? change[block] : 0;
  return ask(link, change);
}

}  // namespace tidemesh::os
