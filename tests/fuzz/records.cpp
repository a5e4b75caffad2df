// Input: steps, each a choice and some bytes, which are packed records, a reading of the clock or a file.
#include <cassert>

#include "core/sealed.hpp"
#include "records/admissions.hpp"
#include "records/bans.hpp"
#include "records/district_settings.hpp"
#include "records/expiring_file.hpp"
#include "records/members.hpp"
#include "records/notices_file.hpp"
#include "records/signing.hpp"
#include "records/values.hpp"
#include "store/log.hpp"
#include "support/lone_set.hpp"

namespace tidemesh::fuzz {
namespace {

// Files are given checksums here, so that a mutation gets past them.
void take_step(test::LoneSet& router, records::ExpiringFile& file, uint8_t choice, Bytes bytes) {
  Writer out;
  switch (choice % 6) {
    case 0:
      router.set.merge(bytes);
      break;
    case 1:
      router.set.hear_clock(Seconds(Reader(bytes).varint()),
                            records::value_of<records::Stamp>({.value = {bytes.rbegin(), bytes.rend()}}));
      break;
    case 2:
      load_notices_file(router.set, seal(bytes));
      break;
    case 3:
      load_notices_file(router.set, out.u32(checksum(bytes)).put(bytes).bytes());
      break;
    case 4:
      store::write_entry(out, bytes);
      file.on_found(out.bytes());
      break;
    default:
      admit(router.set, Mac::of(choice), Seconds(Reader(bytes).u16()));
  }
}

void run(Bytes input) {
  test::LoneSet router;
  router.host.outside = {.boot = 1, .uptime = 1h};
  records::ExpiringFile file(router.set, {});
  for (Reader in(input); !in.empty();) {
    const uint8_t choice = in.u8();
    take_step(router, file, choice, in.take(in.u8()));
  }
  banned_phones(router.set);
  listed_borders(router.set);
  may_pass_key_on(router.set);
  holds_all_copies(router.set);
  if (const std::optional<records::Record> record = records::unpack_alone(input)) {
    member_in(*record);
    is_member(router.set, record->name.subject);
    find_sealed_key(router.set, record->name.subject);
    unseal_key(*record, {});
  }

  test::LoneSet restarted;
  const records::ExpiringFile loaded(restarted.set, file.whole());
  load_notices_file(restarted.set, notices_file(router.set));
  assert(restarted.all() == router.all() && restarted.set.sum() == router.set.sum());

  // Only signed settings are heard, but a file may hold any.
  router.context.settings.operator_key = public_key_of({{1}});
  assert(!settings_signed_after(router.set, {}));
  assert(singles_in(router.all(), router.context.settings.operator_key, [](const auto&) {
           return true;
         }).empty());
  const std::string text(input.begin(), input.end());
  if (const auto single = records::SingleSetting::of_text({}, text)) assert(single->text() == text);
}

}  // namespace
}  // namespace tidemesh::fuzz

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  tidemesh::fuzz::run({data, size});
  return 0;
}
