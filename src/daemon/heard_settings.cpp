#include "daemon/heard_settings.hpp"

#include <charconv>

#include "upgrade/slots.hpp"

namespace tidemesh::shell {
namespace {

constexpr const char* kFile = "/district.toml";
// The file starts with this and the milliseconds since 1970.
constexpr std::string_view kSignedAt = "# signed at ";

}  // namespace

HeardSettings::HeardSettings(os::Disk& disk, const std::string& copies)
    : disk_(disk), path_(copies + kFile), latest_(saved_district_settings(copies)) {}

bool HeardSettings::poll(const records::RecordSet& records) {
  const std::pair seen(records.lasting_revision(), records.context().settings.operator_key);
  if (std::exchange(looked_at_, seen) == seen) return false;
  const std::optional<records::DistrictSettings> later = settings_signed_after(records, latest_.signed_at);
  if (!later) return false;
  latest_ = *later;
  save_copy(disk_, path_, fmt::format("{}{}\n{}", kSignedAt, latest_.signed_at / 1ms, latest_.text));
  os::log("the operator has sent new settings for the district");
  return true;
}

records::DistrictSettings saved_district_settings(const std::string& copies) {
  const std::string text = os::read_text_if_there(copies + kFile);
  int64_t milliseconds = 0;
  if (text.starts_with(kSignedAt))
    std::from_chars(text.data() + kSignedAt.size(), text.data() + text.size(), milliseconds);
  if (milliseconds <= 0 || milliseconds > records::DistrictSettings::kLatest / 1ms) return {};
  return {milliseconds * 1ms, text.substr(text.find('\n') + 1)};
}

}  // namespace tidemesh::shell
