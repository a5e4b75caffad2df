#include "records/notices_file.hpp"

#include <charconv>

#include "core/sealed.hpp"
#include "records/values.hpp"

namespace tidemesh::records {
namespace {

struct Notice {
  std::string key;
  uint32_t version = 0;
  std::string value;
  auto fields() { return std::tie(key, version, value); }
};
struct LiftedBans {
  RouterId run;
  uint32_t first = 0;
  uint32_t last = 0;
  uint32_t version = 0;
  auto fields() { return std::tie(run, first, last, version); }
};
struct NamedBan {
  RouterId run;
  uint32_t number = 0;
  Mac phone;
  uint32_t version = 0;
  std::string note;
  auto fields() { return std::tie(run, number, phone, version, note); }
};
// The start of a ban's value.
struct BareBan {
  Mac phone;
  std::string note;
  auto fields() { return std::tie(phone, note); }
};
// Only files of 0.4.0 to 0.5.1 have anything in the three lists.
struct Contents {
  std::vector<Notice> notices;
  std::vector<LiftedBans> lifted;
  std::vector<NamedBan> bans;
  Bytes others;  // packed
  // So many at the end of `lifted` were written for releases that knew no pardons.
  uint32_t pardoned = 0;
  auto fields() { return std::tie(notices, lifted, bans, others, pardoned); }
};

// A notice's key is one of these, and then its subject in hex.
constexpr char kOrder = 's';
constexpr char kTerms = 'S';

// The keys of a file that is only a list of notices, as 0.3.0's and 0.4.0's are.
constexpr std::string_view kSealedCopy = "notices since 0.4.0";  // has all, in today's form
constexpr uint8_t kBan = 'b';                                    // its value is "!" and the note
// 0.3.0 passed on these names of 0.4.0's bans without knowing them. Its own notices speak for those phones.
constexpr uint8_t kSpanOfNames = 'h';
constexpr uint8_t kName = 'n';

Buffer bytes_of(const std::string& text) { return {text.begin(), text.end()}; }

// Other notices were borders' standings, which mean nothing now.
std::optional<Record> record_of(const Notice& notice) {
  const std::string& key = notice.key;
  if (!key.starts_with(kOrder) && !key.starts_with(kTerms)) return std::nullopt;
  Name name{key.starts_with(kOrder) ? Kind::switch_order : Kind::switch_terms};
  std::from_chars(key.data() + 1, key.data() + key.size(), name.subject, 16);
  return Record{.name = name, .version = notice.version, .value = notice.value};
}

std::optional<Record> record_of(const LiftedBans& span) {
  return Record{
      .name = {Kind::ban, span.run.value, span.last}, .version = span.version, .void_from = span.first};
}

std::optional<Record> record_of(const NamedBan& ban) {
  return Record{.name = {Kind::ban, ban.run.value, ban.number},
                .version = ban.version,
                .value = to_value(BareBan{ban.phone, ban.note})};
}

std::vector<Record> records_in(const Contents& contents) {
  std::vector<Record> all;
  const auto add_each = [&](const auto& list) {
    for (const auto& item : list) {
      if (const std::optional<Record> record = record_of(item)) all.push_back(*record);
    }
  };
  add_each(contents.notices);
  add_each(contents.lifted);
  add_each(contents.bans);
  for (Unpacker in(contents.others); const Record* record = in.next();) all.push_back(*record);
  return all;
}

std::optional<std::vector<Record>> read_sealed(Bytes file) {
  const std::optional<Bytes> bytes = unseal(file);
  if (!bytes) return std::nullopt;
  Reader in(*bytes);
  Contents contents;
  wire::get_to_end(in, contents);
  for (; contents.pardoned > 0 && !contents.lifted.empty(); --contents.pardoned) contents.lifted.pop_back();
  return in.ok() ? std::optional(records_in(contents)) : std::nullopt;
}

// A listed ban replaced all of its phone's with lower versions. Every router must name it alike, so the phone
// stands for the run, with an even id where a real run's is odd.
void add_ban(Mac phone, const Notice& notice, Contents& out) {
  const RouterId run{phone.number() << 1};
  if (notice.version > 0) out.lifted.push_back({run, 0, notice.version - 1, notice.version});
  if (!notice.value.empty())
    out.bans.push_back({run, notice.version, phone, notice.version, notice.value.substr(1)});
}

void add(const Notice& notice, Contents& out) {
  const Buffer bytes = bytes_of(notice.key);
  Reader key(bytes);
  const uint8_t kind = key.u8();
  if (kind == kBan) return add_ban({key.array<6>()}, notice, out);
  if (kind != kSpanOfNames && kind != kName) return out.notices.push_back(notice);
  const RouterId run{key.u64()};
  const uint32_t first = key.u32();
  if (run.value % 2 == 1)
    out.lifted.push_back({run, first, kind == kName ? first : notice.version, notice.version});
}

std::optional<std::vector<Record>> read_list(Bytes list) {
  Contents contents;
  for (Reader in(list); !in.empty();) {
    Notice notice;
    wire::get(in, notice);
    if (!in.ok()) return std::nullopt;
    if (notice.key == kSealedCopy) return read_sealed(bytes_of(notice.value));
    add(notice, contents);
  }
  return records_in(contents);
}

}  // namespace

Buffer notices_file(const RecordSet& records) {
  Writer packed;
  Preceding preceding;
  for (const Record& record : records.lasting()) pack(packed, preceding, record);
  Writer out;
  wire::put(out, Contents{.others = packed.bytes()});
  return seal(out.bytes());
}

std::optional<std::vector<Record>> read_notices_file(Bytes file) {
  if (file.empty()) return std::vector<Record>();
  const std::optional<Bytes> list = checked(file);
  return list ? read_list(*list) : read_sealed(file);
}

bool load_notices_file(RecordSet& records, Bytes file) {
  const std::optional<std::vector<Record>> all = read_notices_file(file);
  if (!all) return false;
  for (const Record& record : *all) {
    if (!record.expires()) records.merge(record);
  }
  return true;
}

}  // namespace tidemesh::records
