#include "sim/model_maps.hpp"

#include <fmt/format.h>
#include <linux/bpf.h>
#include <sys/mman.h>

#include <boost/container/flat_map.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cstring>
#include <utility>

namespace tidemesh::lab {
namespace {

uint32_t word_at(const void* key) {
  uint32_t word = 0;
  std::memcpy(&word, key, sizeof word);
  return word;
}

// A router uses few of its tables' pages, and only those take memory.
std::shared_ptr<void> zeros(size_t bytes) {
  constexpr size_t kPage = 4096;
  if (bytes < kPage) return std::make_shared<uint64_t[]>(bytes / sizeof(uint64_t));
  void* memory = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) throw std::bad_alloc();
  return {memory, [bytes](void* start) { munmap(start, bytes); }};
}

class Array final : public ModelMap {
 public:
  explicit Array(const MapShape& shape)
      : entries_(shape.entries),
        value_size_(shape.value_size),
        stride_((value_size_ + 7) / 8 * 8),
        memory_(zeros(entries_ * stride_)) {}

  void* look_up(const void* key) override {
    return word_at(key) < entries_ ? static_cast<uint8_t*>(memory_.get()) + word_at(key) * stride_ : nullptr;
  }
  int update(const void* key, const void* value, uint64_t flags, Retired& /*retired*/) override {
    void* place = look_up(key);
    if (place == nullptr) return -E2BIG;
    if (flags == BPF_NOEXIST) return -EEXIST;
    std::memmove(place, value, value_size_);
    return 0;
  }
  int remove(const void* /*key*/, Retired& /*retired*/) override { return -EINVAL; }
  bool read(const void* key, void* value) override {
    Meter::count(Effort::map_calls);
    const void* found = look_up(key);
    if (found != nullptr) std::memcpy(value, found, value_size_);
    return found != nullptr;
  }
  bool next_key(const void* last, void* key) override {
    Meter::count(Effort::map_calls);
    const uint32_t next = last != nullptr && word_at(last) < entries_ ? word_at(last) + 1 : 0;
    std::memcpy(key, &next, sizeof next);
    return next < entries_;
  }
  std::shared_ptr<void> share(size_t bytes) override {
    if (bytes > entries_ * stride_)
      throw std::logic_error("an array is shorter than its user takes it to be");
    return memory_;
  }

 private:
  size_t entries_;
  size_t value_size_;
  size_t stride_;
  std::shared_ptr<void> memory_;
};

// An entry is its value, its key, and a byte that says whether a program has looked it up lately. As in
// Linux, a full LRU hash drops an old one that lacks that mark.
class Hash : public ModelMap {
 public:
  explicit Hash(const MapShape& shape) : shape_(shape) {}

  void* look_up(const void* key) override {
    Buffer* entry = find(key);
    if (entry == nullptr) return nullptr;
    if (shape_.kind == BPF_MAP_TYPE_LRU_HASH) entry->back() = 1;
    return entry->data();
  }

  int update(const void* key, const void* value, uint64_t flags, Retired& retired) override {
    const auto old = index_.find(view_of(key));
    const bool known = old != index_.end();
    if (flags == (known ? BPF_NOEXIST : BPF_EXIST)) return known ? -EEXIST : -ENOENT;
    const auto place = known ? std::next(old->second) : entries_.end();
    if (known) {
      Hash::remove(key, retired);
    } else if (entries_.size() == shape_.entries) {
      if (shape_.kind != BPF_MAP_TYPE_LRU_HASH) return -E2BIG;
      evict(retired);
    }
    const auto added = entries_.emplace(place, shape_.value_size + shape_.key_size + 1);
    std::memcpy(added->data(), value, shape_.value_size);
    std::memcpy(key_in(*added), key, shape_.key_size);
    index_.emplace(view_of(key_in(*added)), added);
    return 0;
  }

  int remove(const void* key, Retired& retired) override {
    const auto found = index_.find(view_of(key));
    if (found == index_.end()) return -ENOENT;
    retired.splice(retired.end(), entries_, found->second);
    index_.erase(found);
    return 0;
  }

  bool read(const void* key, void* value) override {
    Meter::count(Effort::map_calls);
    const Buffer* entry = find(key);
    if (entry != nullptr) std::memcpy(value, entry->data(), shape_.value_size);
    return entry != nullptr;
  }

  bool next_key(const void* last, void* key) override {
    Meter::count(Effort::map_calls);
    const auto found = last != nullptr ? index_.find(view_of(last)) : index_.end();
    const auto next = found != index_.end() ? std::next(found->second) : entries_.begin();
    if (next != entries_.end()) std::memcpy(key, key_in(*next), shape_.key_size);
    return next != entries_.end();
  }

  std::shared_ptr<void> share(size_t /*bytes*/) override {
    throw std::logic_error("only an array can be shared");
  }

 protected:
  virtual Buffer* find(const void* key) {
    const auto found = index_.find(view_of(key));
    return found != index_.end() ? &*found->second : nullptr;
  }
  size_t key_size() const { return shape_.key_size; }
  size_t size() const { return entries_.size(); }

 private:
  std::string_view view_of(const void* key) const { return {static_cast<const char*>(key), shape_.key_size}; }
  uint8_t* key_in(Buffer& entry) const { return &entry[shape_.value_size]; }

  void evict(Retired& retired) {
    while (std::exchange(entries_.front().back(), 0) != 0)
      entries_.splice(entries_.end(), entries_, entries_.begin());
    Hash::remove(key_in(entries_.front()), retired);
  }

  MapShape shape_;
  std::list<Buffer> entries_;  // the oldest first
  boost::unordered_flat_map<std::string_view, std::list<Buffer>::iterator, std::hash<std::string_view>>
      index_;
};

// A key is a length in bits, and then the prefix. It tries each length that an entry has.
class Trie final : public Hash {
 public:
  explicit Trie(const MapShape& shape) : Hash(shape) {
    if (shape.key_size > sizeof(Key))
      throw std::logic_error(fmt::format("the keys of {} are too long", shape.name));
  }

  int update(const void* key, const void* value, uint64_t flags, Retired& retired) override {
    const size_t before = size();
    const int result = Hash::update(cut(key, word_at(key)).data(), value, flags, retired);
    if (size() > before) ++lengths_[word_at(key)];
    return result;
  }

  int remove(const void* key, Retired& retired) override {
    const int result = Hash::remove(cut(key, word_at(key)).data(), retired);
    if (result == 0 && --lengths_[word_at(key)] == 0) lengths_.erase(word_at(key));
    return result;
  }

 private:
  using Key = std::array<uint8_t, 32>;

  Buffer* find(const void* key) override {
    for (auto each = lengths_.lower_bound(word_at(key)); each != lengths_.end(); ++each) {
      if (Buffer* entry = Hash::find(cut(key, each->first).data())) return entry;
    }
    return nullptr;
  }

  Key cut(const void* key, uint32_t length) const {
    Key part{};
    const size_t bytes = std::min(sizeof length + (length + 7) / 8, key_size());
    std::memcpy(part.data(), key, bytes);
    std::memcpy(part.data(), &length, sizeof length);
    if (length % 8 != 0) part.at(bytes - 1) &= 0xff00 >> length % 8;
    return part;
  }

  boost::container::flat_map<uint32_t, size_t, std::greater<>> lengths_;  // and how many have each
};

}  // namespace

std::shared_ptr<ModelMap> ModelMap::make(const MapShape& shape) {
  switch (shape.kind) {
    case BPF_MAP_TYPE_ARRAY:
      return std::make_shared<Array>(shape);
    case BPF_MAP_TYPE_HASH:
    case BPF_MAP_TYPE_LRU_HASH:
      return std::make_shared<Hash>(shape);
    case BPF_MAP_TYPE_LPM_TRIE:
      return std::make_shared<Trie>(shape);
    default:
      throw std::logic_error(fmt::format("the simulator has no map of the kind of {}", shape.name));
  }
}

bool ModelRing::add(Bytes record) {
  const size_t size = BPF_RINGBUF_HDR_SZ + (record.size() + 7) / 8 * 8;
  if (used_ + size >= capacity_) return false;
  used_ += size;
  records_.emplace_back(record.begin(), record.end());
  return true;
}

std::vector<Buffer> ModelRing::take() {
  used_ = 0;
  return std::exchange(records_, {});
}

}  // namespace tidemesh::lab
