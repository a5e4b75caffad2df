#pragma once

#include <list>

#include "linux/kernel/maps.hpp"
#include "sim/meter.hpp"

namespace tidemesh::lab {

// What bpf/maps.hpp says of a map.
struct MapShape {
  const char* name;
  uint32_t kind;  // a bpf_map_type
  uint32_t entries;
  uint32_t key_size = 0;
  uint32_t value_size = 0;
};

// A BPF map of a simulated router. It takes memory only for what is in it, and lists that in an order that
// repeats.
class ModelMap : public os::Map {
 public:
  // Values that have left their maps. A program may go on using one until it ends.
  using Retired = std::list<Buffer>;

  // An array, a hash, an LRU hash or a trie.
  static std::shared_ptr<ModelMap> make(const MapShape& shape);

  // These are the programs' calls. Only an LRU hash is changed by a look-up.
  virtual void* look_up(const void* key) = 0;
  virtual int update(const void* key, const void* value, uint64_t flags, Retired& retired) = 0;
  virtual int remove(const void* key, Retired& retired) = 0;

  int put(const void* key, const void* value, uint64_t flags) final {
    Meter::count(Effort::map_calls);
    const Meter aside(nullptr);
    Retired retired;
    return update(key, value, flags, retired);
  }
  bool erase(const void* key) final {
    Meter::count(Effort::map_calls);
    const Meter aside(nullptr);
    Retired retired;
    return remove(key, retired) == 0;
  }
};

// A BPF ring buffer.
class ModelRing {
 public:
  explicit ModelRing(size_t bytes) : capacity_(bytes) {}

  // False if it has no room.
  bool add(Bytes record);
  bool empty() const { return records_.empty(); }
  std::vector<Buffer> take();

 private:
  size_t capacity_;
  size_t used_ = 0;
  std::vector<Buffer> records_;
};

}  // namespace tidemesh::lab
