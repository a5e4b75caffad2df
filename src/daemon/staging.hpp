#pragma once

#include <string>
#include <utility>

#include "admin/rows.hpp"
#include "core/settings.hpp"

namespace tidemesh::shell {

// The record, in a hold's folder, of the files that --stage has checked. It is for one thread at a time.
class Staging {
 public:
  Staging(std::string folder, std::string config_path)
      : folder_(std::move(folder)), config_path_(std::move(config_path)) {}

  // `key_file` may be empty.
  void record(const admin::Staged& change, const std::string& program, const std::string& key_file,
              const std::vector<Key>& keys) const;
  // Nothing if one of the files has changed since, or if the hold could not be ended.
  admin::Staged change();
  // Those that the change signs with.
  std::vector<Key> keys() const;
  void erase() const;

 private:
  std::string checks_of(const std::string& staged) const;
  bool in_place(const std::vector<std::string_view>& lines) const;
  bool writable() const;
  bool unchanged(const std::string& line);

  const std::string folder_;
  const std::string config_path_;
  // How the program stood when it was last read, which takes long, and its digest.
  std::pair<std::string, std::string> last_read_;
};

}  // namespace tidemesh::shell
