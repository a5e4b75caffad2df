#pragma once

#include "base/signature.hpp"

// The file with the operator's secret. Only tidemeshctl opens it.
namespace tidemesh::shell {

// It never replaces a file.
PublicKey make_operator_key(const std::string& path);
SecretKey read_operator_key(const std::string& path);

SecretKey random_secret();

}  // namespace tidemesh::shell
