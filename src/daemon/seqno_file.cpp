#include "daemon/seqno_file.hpp"

#include <fmt/format.h>

#include <charconv>

#include "linux/io/text.hpp"

namespace tidemesh::shell {
namespace {

// Any router can make a seqno rise, which must not wear out the flash.
constexpr uint16_t kStep = 64;

}  // namespace

SeqnoFile::SeqnoFile(os::Disk& disk, std::string path) : disk_(disk), path_(std::move(path)) {
  const std::string text = os::read_text_if_there(path_);
  const std::vector<std::string_view> words = os::split(text, ' ');
  for (size_t i = 0; i < std::min(words.size(), kept_.size()); ++i)
    std::from_chars(words[i].data(), words[i].data() + words[i].size(), kept_.at(i));
}

void SeqnoFile::keep(bool v4, uint16_t seqno) {
  if (static_cast<uint16_t>(seqno - kept(v4)) < kStep) return;
  kept_.at(v4 ? 1 : 0) = seqno;
  const std::string line = fmt::format("{} {}\n", kept(false), kept(true));
  disk_.save(path_, Buffer(line.begin(), line.end()));
}

}  // namespace tidemesh::shell
