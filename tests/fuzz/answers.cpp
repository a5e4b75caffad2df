// Input: a page of an inquiry's rows, each after its length. It is also read as the file of daily totals,
// and as another router's status.
#include <cassert>

#include "admin/inquiries.hpp"
#include "commands/diagnosis.hpp"
#include "core/sealed.hpp"
#include "history/daily_totals.hpp"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace tidemesh;
  std::vector<Buffer> rows;
  for (Reader in({data, size}); !in.empty();) {
    const Bytes row = in.take(in.u8());
    rows.emplace_back(row.begin(), row.end());
  }
  for (const auto& [router, answer] : admin::Inquiries::answers_in(rows)) {
    assert(answer.size() <= size);
    Reader in(answer);
    shell::Totals::read(in);
  }
  shell::diagnosed({{"state", "up"}, {"links", Json::array()}}, {data, size}).dump();
  shell::DailyTotals totals;
  shell::DailyTotals again;
  totals.merge(seal({data, size}));
  [[maybe_unused]] const bool sound = again.merge(totals.file()) && again.merge(totals.file());
  assert(sound && again.file() == totals.file());
  totals.sum(shell::Day::min(), shell::Day::max());
  return 0;
}
