#pragma once

#include "base/signature.hpp"
#include "commands/json.hpp"
#include "records/record.hpp"

namespace tidemesh::ctl {

// The operator's side of the commands that sign. Each gives the lines of its answer.
class Signer {
 public:
  Signer(std::string socket, const std::string& secret_path);

  // A ban, an unban or a switch.
  std::vector<Json> order(Json request) const;
  std::vector<Json> set(const Json& request) const;
  // With no ids, every router that has never been enrolled.
  std::vector<Json> enrol(const std::vector<std::string>& ids) const;
  std::vector<Json> revoke(const std::vector<std::string>& routers, bool force) const;

 private:
  std::vector<Json> ask(Json request) const;
  std::vector<records::Record> known_records() const;
  void sign_and_send(std::vector<records::Record> records) const;

  const std::string socket_;
  const SecretKey secret_;
  const PublicKey key_;
};

}  // namespace tidemesh::ctl
