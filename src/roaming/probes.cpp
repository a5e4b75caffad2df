#include "roaming/probes.hpp"

namespace tidemesh::roaming {

void Probes::begin(Station& station, Duration how_long) {
  station.probe_until = context_.now + how_long;
  context_.after(station.probe, 0s, [this, &station] { repeat(station, kFresh); });
}

void Probes::end(Station& station) {
  station.probe.cancel();
  station.probe_until = Time::min();
}

// A phone answers only for the address that it is using.
void Probes::repeat(Station& station, Duration interval) {
  Addresses addresses = station.in_hand();
  const auto in_use = station.address_in_use();
  // Linux would answer for a stray address as well.
  const bool in_doubt = !addresses.empty() && context_.now < station.use.since() + kAnswerWait;
  if (in_use && !in_doubt && std::ranges::count(addresses, *in_use) == 0) addresses.push_back(*in_use);
  if (const auto fallback = station.use.fallback(); fallback && !station.has_route(*fallback))
    addresses.push_back(*fallback);
  for (const Ipv4 address : addresses) once(station, address);
  if (context_.now + interval <= station.probe_until)
    context_.after(station.probe, interval,
                   [=, this, &station] { repeat(station, std::min(2 * interval, kAnswerWait)); });
}

}  // namespace tidemesh::roaming
