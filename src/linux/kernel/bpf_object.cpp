#include "linux/kernel/bpf_object.hpp"

#include <linux/bpf.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include <cstring>

#include "linux/io/text.hpp"

namespace tidemesh::os {
namespace {

constexpr size_t kVerifierLog = 16384;  // its end, which has the reason

// The kernel wants every byte that a command does not use to be zero.
bpf_attr blank() {
  bpf_attr request;
  std::memset(&request, 0, sizeof request);
  return request;
}

int call(bpf_cmd command, bpf_attr& request) { return syscall(SYS_bpf, command, &request, sizeof request); }

uint64_t pointer(const void* address) { return reinterpret_cast<uintptr_t>(address); }

bool change(bpf_cmd command, const Fd& map, const void* key, const void* value) {
  bpf_attr request = blank();
  request.map_fd = map.get();
  request.key = pointer(key);
  request.value = pointer(value);
  return call(command, request) == 0;
}

Fd load(std::string_view name, bpf_prog_type type, std::span<const bpf_insn> code) {
  bpf_attr request = blank();
  request.prog_type = type;
  request.insns = pointer(code.data());
  request.insn_cnt = code.size();
  request.license = pointer("MIT");
  name.copy(request.prog_name, sizeof request.prog_name - 1);
  if (Fd program(call(BPF_PROG_LOAD, request)); program) return program;

  const int error = errno;
  std::string verdict(kVerifierLog, '\0');
  request.log_level = 1;
  request.log_buf = pointer(verdict.data());
  request.log_size = verdict.size();
  const Fd again(call(BPF_PROG_LOAD, request));
  const std::vector<std::string_view> lines = split(trim(verdict.c_str()), '\n');
  if (lines.size() > 1) log_line(std::string(lines[lines.size() - 2]));  // the last is statistics
  fail(error, fmt::format("cannot load the BPF program {}", name));
}

}  // namespace

BpfMap::BpfMap(std::string_view name, const bpf::MapShape& shape)
    : bytes_(size_t{shape.value_size} * shape.entries) {
  bpf_attr request = blank();
  request.map_type = shape.type;
  request.map_flags = shape.flags;
  request.max_entries = shape.entries;
  request.key_size = shape.key_size;
  request.value_size = shape.value_size;
  name.copy(request.map_name, sizeof request.map_name - 1);
  fd_ = Fd(check(call(BPF_MAP_CREATE, request), "cannot create a BPF table"));
}

bool BpfMap::set(const void* key, const void* value) const {
  return change(BPF_MAP_UPDATE_ELEM, fd_, key, value);
}

bool BpfMap::erase(const void* key) const { return change(BPF_MAP_DELETE_ELEM, fd_, key, nullptr); }

std::shared_ptr<void> BpfMap::share() const {
  void* memory = mmap(nullptr, bytes_, PROT_READ | PROT_WRITE, MAP_SHARED, fd_.get(), 0);
  if (memory == MAP_FAILED) fail(errno, "cannot map a BPF table");
  return {memory, [size = bytes_](void* start) { munmap(start, size); }};
}

template <typename T>
std::span<const T> BpfObject::contents(const Elf64_Shdr& section) const {
  return {reinterpret_cast<const T*>(&elf_[section.sh_offset]),
          static_cast<size_t>(section.sh_size / sizeof(T))};
}

BpfObject::BpfObject(Bytes elf) : elf_(elf) {
  const auto& header = *reinterpret_cast<const Elf64_Ehdr*>(elf.data());
  sections_ = {reinterpret_cast<const Elf64_Shdr*>(&elf[header.e_shoff]), header.e_shnum};
  const Elf64_Shdr& table = *std::ranges::find(sections_, Elf64_Word{SHT_SYMTAB}, &Elf64_Shdr::sh_type);
  symbols_ = contents<Elf64_Sym>(table);
  names_ = contents<char>(sections_[table.sh_link]);
  section_names_ = contents<char>(sections_[header.e_shstrndx]);
}

const Elf64_Sym& BpfObject::symbol(std::string_view name) const {
  const auto found =
      std::ranges::find_if(symbols_, [&](const Elf64_Sym& each) { return name == &names_[each.st_name]; });
  if (found == symbols_.end()) fail(ENOENT, name);
  return *found;
}

BpfMap BpfObject::make_map(std::string_view name, uint32_t entries) {
  const Elf64_Sym& declared = symbol(name);
  bpf::MapShape shape =
      contents<bpf::MapShape>(sections_[declared.st_shndx])[declared.st_value / sizeof(bpf::MapShape)];
  if (entries != 0) shape.entries = entries;
  BpfMap map(name, shape);
  places_[&declared] = {BPF_PSEUDO_MAP_FD, map.fd().get()};
  return map;
}

BpfMap BpfObject::make_variable(std::string_view name) {
  const Elf64_Sym& declared = symbol(name);
  BpfMap map(name,
             {BPF_MAP_TYPE_ARRAY, BPF_F_MMAPABLE, 1, sizeof(__u32), static_cast<__u32>(declared.st_size)});
  places_[&declared] = {BPF_PSEUDO_MAP_VALUE, map.fd().get()};
  return map;
}

Fd BpfObject::load_program(std::string_view name) const {
  const Elf64_Sym& function = symbol(name);
  const Elf64_Shdr& section = sections_[function.st_shndx];
  const auto compiled = contents<bpf_insn>(section).subspan(function.st_value / sizeof(bpf_insn),
                                                            function.st_size / sizeof(bpf_insn));
  std::vector<bpf_insn> code(compiled.begin(), compiled.end());
  for (const Elf64_Shdr& relocations : sections_) {
    if (relocations.sh_type != SHT_REL || relocations.sh_info != function.st_shndx) continue;
    for (const Elf64_Rel& relocation : contents<Elf64_Rel>(relocations)) {
      const uint64_t at = (relocation.r_offset - function.st_value) / sizeof(bpf_insn);
      if (at >= code.size()) continue;  // another program's
      const Elf64_Sym& target = symbols_[ELF64_R_SYM(relocation.r_info)];
      const auto place = places_.find(&target);
      if (place == places_.end()) fail(ENOENT, fmt::format("{} uses {}", name, &names_[target.st_name]));
      // A 64-bit load takes two instructions: the first names the map, and the second an offset in its value.
      code[at].src_reg = place->second.kind;
      code[at + 1].imm = std::exchange(code[at].imm, place->second.map);
    }
  }
  const bool on_socket = std::string_view(&section_names_[section.sh_name]) == "socket";
  return load(name, on_socket ? BPF_PROG_TYPE_SOCKET_FILTER : BPF_PROG_TYPE_SCHED_CLS, code);
}

}  // namespace tidemesh::os
