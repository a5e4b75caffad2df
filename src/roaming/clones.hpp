#pragma once

#include "access/server.hpp"
#include "mesh/mesh.hpp"
#include "table/table.hpp"

namespace tidemesh::roaming {

// Ends a fight between two phones with one MAC address. The router that gives way keeps asking the
// other whether its phone still answers, and takes the route back as soon as it does not.
class Clones {
 public:
  using OnVacated = std::function<void(Mac phone)>;

  Clones(Context& context, const table::Table& table, mesh::Mesh& mesh, access::Server& server,
         OnVacated on_vacated);

  // `beaten` is the version of the other router's location.
  void give_way(Mac phone, Ipv4 address, table::Stamp beaten);
  bool giving_way(Mac phone) const { return yielded_.contains(phone); }
  void on_sighting(Mac phone, access::Sighting how);

  void on_ask_present(RouterId from, Reader& in);
  void on_present(RouterId from, Reader& in);

  std::vector<ConflictView> view() const;

 private:
  struct Yielded {
    Ipv4 address;
    table::Stamp beaten = 0;
    Time here;   // the phone at this router last showed itself
    Time there;  // the other router last vouched for its phone
    bool proved = false;
    Timer timer;
  };
  struct Question {
    Mac phone;
    RouterId asker;
    Time asked;
  };
  struct Report {
    Ipv4 address;
    Time since;
    Time last;
  };

  void check(Mac phone);
  void report(Mac phone, Ipv4 address, RouterId other);

  Context& context_;
  const table::Table& table_;
  mesh::Mesh& mesh_;
  access::Server& server_;
  OnVacated on_vacated_;
  // Each holds at most kMaxClones.
  std::map<Mac, Yielded> yielded_;
  std::vector<Question> questions_;
  std::map<Mac, Report> reports_;
};

}  // namespace tidemesh::roaming
