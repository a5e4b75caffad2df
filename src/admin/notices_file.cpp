#include "admin/notices_file.hpp"

#include "core/sealed.hpp"

namespace tidemesh::admin {
namespace {

// The keys of a file that is only a list of records, as 0.3.0's and 0.4.0's are.
constexpr std::string_view kSealedCopy = "notices since 0.4.0";  // has all, in today's form
constexpr uint8_t kBan = 'b';                                    // its value is "!" and the note
// 0.3.0 passed on these names of 0.4.0's bans without knowing them. Its own records speak for those phones.
constexpr uint8_t kSpanOfNames = 'h';
constexpr uint8_t kName = 'n';

Buffer bytes_of(const std::string& text) { return {text.begin(), text.end()}; }

std::optional<Notices::Records> read_sealed(Bytes file) {
  const std::optional<Bytes> contents = unseal(file);
  if (!contents) return std::nullopt;
  Reader in(*contents);
  Notices::Records all;
  wire::get_to_end(in, all);
  return in.ok() ? std::optional(std::move(all)) : std::nullopt;
}

// A listed ban replaced all of its phone's with lower stamps. Every router must name it alike, so the phone
// stands for the run, with an even id where a real run's is odd.
void add_ban(Mac phone, const Notices::Record& record, BanList::News& out) {
  const RouterId run{phone.number() << 1};
  if (record.stamp > 0) out.lifted.push_back({{run, 0}, record.stamp - 1, record.stamp});
  if (!record.value.empty())
    out.bans.push_back({{run, record.stamp}, phone, record.stamp, record.value.substr(1)});
}

void add(const Notices::Record& record, Notices::Records& out) {
  const Buffer bytes = bytes_of(record.key);
  Reader key(bytes);
  const uint8_t kind = key.u8();
  if (kind == kBan) return add_ban({key.array<6>()}, record, out.bans);
  if (kind != kSpanOfNames && kind != kName) return out.records.push_back(record);
  const BanList::Name first{RouterId{key.u64()}, key.u32()};
  if (first.run.value % 2 == 1)
    out.bans.lifted.push_back({first, kind == kName ? first.number : record.stamp, record.stamp});
}

std::optional<Notices::Records> read_list(Bytes list) {
  Notices::Records all;
  for (Reader in(list); !in.empty();) {
    Notices::Record record;
    wire::get(in, record);
    if (!in.ok()) return std::nullopt;
    if (record.key == kSealedCopy) return read_sealed(bytes_of(record.value));
    add(record, all);
  }
  return all;
}

}  // namespace

std::optional<Notices::Records> read_notices_file(Bytes file) {
  if (file.empty()) return Notices::Records{};
  const std::optional<Bytes> list = checked(file);
  return list ? read_list(*list) : read_sealed(file);
}

}  // namespace tidemesh::admin
