#pragma once

#include <array>
#include <string_view>

#include "base/time.hpp"

namespace tidemesh::os {

// Has one hostapd keep its stations apart, since frames that a radio relays pass no guard.
//
// hostapd cannot be asked for the setting, and goes back to its file's at a reload with no event. So it is
// told again whenever it reports a station. That also shows that the radio is sending beacons: at any other
// time UPDATE_BEACON could start a radio that is meant to be silent.
class StationIsolation {
 public:
  // The setting reaches the driver with the next beacon. Answers name no command, so the first of these is
  // there only for its answer, which tells that the next two answers are the others'.
  static constexpr std::array<std::string_view, 3> kCommands{"GET_CONFIG", "SET ap_isolate 1",
                                                             "UPDATE_BEACON"};

  void on_station() { wanted_ = true; }
  Time due() const { return wanted_ ? told_ + kGap : kNever; }
  void on_told(Time now) {
    told_ = now;
    wanted_ = false;
  }

  // False if the answer is to some other command.
  bool on_answer(std::string_view answer) {
    if (answer.starts_with("bssid=")) {
      awaited_ = kCommands.size() - 1;
      agreed_ = true;
      return true;
    }
    const bool ours = awaited_ > 0 && (answer == "OK" || answer == "FAIL" || answer == "UNKNOWN COMMAND");
    awaited_ = ours ? awaited_ - 1 : 0;
    agreed_ = agreed_ && answer == "OK";
    if (ours && awaited_ == 0) {
      refusals_ = agreed_ ? 0 : std::min(refusals_ + 1, kPatience);
      wanted_ = wanted_ || (!agreed_ && !refused());
    }
    return ours;
  }

  bool refused() const { return refusals_ == kPatience; }

 private:
  static constexpr Duration kGap = 1s;
  // A radio that is changing channel refuses for a second or so.
  static constexpr int kPatience = 4;

  Time told_;
  size_t awaited_ = 0;
  int refusals_ = 0;
  bool wanted_ = false;
  bool agreed_ = false;
};

}  // namespace tidemesh::os
