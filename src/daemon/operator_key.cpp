#include "daemon/operator_key.hpp"

#include <fcntl.h>
#include <sys/random.h>

#include "daemon/config_file.hpp"
#include "linux/io/system.hpp"
#include "linux/io/text.hpp"

namespace tidemesh::shell {

// So that neither the public key nor a district's key is taken for the secret, nor the secret for one of
// those.
constexpr std::string_view kLabel = "tidemesh-operator-secret:";

SecretKey random_secret() {
  SecretKey secret;
  os::check(getrandom(secret.bytes.data(), secret.bytes.size(), 0), "cannot get random bytes");
  return secret;
}

PublicKey make_operator_key(const std::string& path) {
  const SecretKey secret = random_secret();
  const std::string doing = "cannot make " + path;
  const os::Fd file(os::check(open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600), doing));
  os::write_all(file, os::bytes_of(fmt::format("{}{}\n", kLabel, to_hex(secret.bytes))), doing);
  os::check(fsync(file.get()), doing);
  os::sync_folder(os::folder_of(path));
  return public_key_of(secret);
}

SecretKey read_operator_key(const std::string& path) {
  const std::string text = read_saved_text(path);
  const std::string_view line = os::trim(text);
  const auto key = line.starts_with(kLabel) ? parse_key(line.substr(kLabel.size())) : std::nullopt;
  if (!key) throw std::invalid_argument(path + " is not a file that tidemeshctl new-operator-key made");
  return {*key};
}

}  // namespace tidemesh::shell
