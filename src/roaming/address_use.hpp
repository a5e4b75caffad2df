#pragma once

#include "access/server.hpp"
#include "table/table.hpp"

namespace tidemesh::roaming {

using Addresses = boost::container::small_vector<Ipv4, 2>;

// The evidence for which address one phone is using. It may have several leases, or none.
class AddressUse {
 public:
  AddressUse(const Context& context, const table::Table& table, Mac phone)
      : context_(context), table_(table), phone_(phone) {}

  // The phone has been away since it was `heard`.
  void begin_visit(Time heard);
  void on_connected();
  void on_frame(std::optional<Ipv4> address, access::Medium medium);
  void on_request(const access::LeaseRequest& request);
  void on_granted(Ipv4 address);
  void on_told(std::optional<Ipv4> prefix_of) { told_ = prefix_of; }
  void on_asked_by_arp() { ipv4_asked_ = std::min(ipv4_asked_, context_.now); }
  void set(std::optional<Ipv4> address);

  table::Standing standing(Ipv4 address) const { return table_.standing(phone_, address); }
  // The last that it sent from or was given.
  std::optional<Ipv4> shown() const { return shown_; }
  // The one before that, if the present one is taken and that one is free. Either may have been a stray.
  std::optional<Ipv4> fallback() const;
  // The one shown, or else the lease that was advertised here or renewed last, of those that it wins if there
  // are any.
  std::optional<Ipv4> presumed() const;
  // The addresses that it wins. Those renewed last come first.
  Addresses won() const;
  // The addresses that it has lost to another phone, and is not known to have left.
  Addresses lost() const;
  // It has a lease besides the presumed one.
  bool has_several() const;
  // When time alone may next change the winner of one of its addresses. No record marks that moment.
  Time next_lapse() const;
  access::Server::Authority::Use summary() const;

  // When the present doubt began: at a new address, an association, or news of a lease that it might use
  // instead.
  Time since() const { return since_; }
  // When it last sent from an IPv4 address.
  Time sent() const { return sent_; }
  void note_alternative(Ipv4 lease);

  bool ipv6_only() const { return ipv6_ && !ipv4_; }
  // The phone has said that it has no address, so it takes no route from a clone.
  bool unconfigured() const { return unconfigured_; }
  // Since it associated, it has sent from an address that it was not barred from.
  bool answered() const { return answered_; }
  void on_barred() { answered_ = false; }

 private:
  const Context& context_;
  const table::Table& table_;
  Mac phone_;
  std::optional<Ipv4> shown_;
  std::optional<Ipv4> previous_;
  std::optional<Ipv4> told_;  // by an advertisement, in this visit
  std::optional<Ipv4> alternative_;
  Time since_;
  Time sent_ = Time::min();
  Time ipv4_asked_ = kNever;  // while on credit, with no sign of IPv4 since
  bool unconfigured_ = false;
  bool answered_ = false;
  bool ipv4_ = false;
  bool ipv6_ = false;
};

}  // namespace tidemesh::roaming
