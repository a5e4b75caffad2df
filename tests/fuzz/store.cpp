// Input: a flag, then either a store's file as it is, or entries that are given checksums here so that a
// mutation gets past them.
#include <cassert>

#include "fuzz/subject.hpp"
#include "leasing/copy_entries.hpp"
#include "store/log.hpp"
#include "support/phone_frames.hpp"

namespace tidemesh::fuzz {
namespace {

Buffer file_from(Reader in) {
  Writer file;
  if (in.u8() % 2 == 0) return file.put(in.rest()).take();
  store::write_header(file);
  while (!in.empty()) store::write_entry(file, in.take(in.u8()));
  return file.take();
}

// Every byte is part of the header, of an entry or of the damage.
void check_accounts(Bytes file) {
  const store::Contents contents = store::read(file);
  if (contents.newer_format) return;
  Writer header;
  store::write_header(header);
  Writer entries;
  for (const Bytes entry : contents.entries) store::write_entry(entries, entry);
  const size_t rest = file.size() - entries.size() - contents.damaged_bytes;
  assert(rest == 0 || rest == header.size());
}

// The same entries, as those of the table's copy.
void read_as_a_copy(Bytes file) {
  IdleHost host;
  const Context context(access::test::settings(false), host, {1}, 1, Time{});
  const Pool& pool = context.settings.pool;
  Writer copy;
  for (const Bytes entry : store::read(file).entries) {
    if (entry.size() + 4 <= store::kMaxEntry)
      store::write_entry(copy, Writer().u32(pool.at(pool.size() / 2).value).put(entry).bytes());
  }
  leasing::read_copies(copy.bytes(), context, [&](const table::Claim& record, table::Reading /*written*/) {
    if (!table::well_formed(record, pool) || !record.recalled()) std::abort();
  });
}

void run(Bytes input) {
  using namespace access::test;
  const Buffer file = file_from(Reader(input));
  check_accounts(file);
  read_as_a_copy(file);

  Subject subject(Mode::anchored, 0, file);
  subject.wait_until_ready();
  subject.inspect();
  const Buffer request = naming(access::DhcpType::request, phone(0), address(10)).frame();
  subject.apply({.kind = Step::Kind::frame, .bytes = request});
  for (const uint8_t tenths : {15, 250}) {
    subject.apply({.kind = Step::Kind::saved});
    subject.apply({.kind = Step::Kind::idle, .who = tenths});
  }
  subject.inspect();
}

}  // namespace
}  // namespace tidemesh::fuzz

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  tidemesh::fuzz::run({data, size});
  return 0;
}
