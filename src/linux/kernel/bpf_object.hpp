#pragma once

#include <elf.h>

#include <map>
#include <memory>

#include "linux/bpf/tables.hpp"
#include "linux/io/system.hpp"

// BPF through the bare system call. libbpf, with what it links, would be a quarter of the daemon's code.
namespace tidemesh::os {

class BpfMap {
 public:
  BpfMap(std::string_view name, const bpf::MapShape& shape);

  const Fd& fd() const { return fd_; }
  // These two give false, with errno set, if the kernel refused.
  bool set(const void* key, const void* value) const;
  bool erase(const void* key) const;
  // An array's values, as the programs see them.
  std::shared_ptr<void> share() const;

 private:
  Fd fd_;
  size_t bytes_ = 0;
};

// What clang made of the daemon's own BPF source: maps in the section "maps", and programs that call only
// helpers.
class BpfObject {
 public:
  explicit BpfObject(Bytes elf);

  // `entries` overrides the declared number. Each map must be made before the programs that use it are
  // loaded.
  BpfMap make_map(std::string_view name, uint32_t entries = 0);
  // The map that holds a global variable.
  BpfMap make_variable(std::string_view name);
  Fd load_program(std::string_view name) const;

 private:
  struct Place {
    uint8_t kind;
    int map;  // a descriptor, which the caller keeps open
  };

  template <typename T>
  std::span<const T> contents(const Elf64_Shdr& section) const;
  const Elf64_Sym& symbol(std::string_view name) const;

  Bytes elf_;
  std::span<const Elf64_Shdr> sections_;
  std::span<const Elf64_Sym> symbols_;
  std::span<const char> names_;
  std::span<const char> section_names_;
  std::map<const Elf64_Sym*, Place> places_;
};

}  // namespace tidemesh::os
