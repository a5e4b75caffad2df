#include "sim/model_maps.hpp"

#include <gmock/gmock.h>
#include <linux/bpf.h>

namespace tidemesh::lab {
namespace {

using testing::ElementsAre;

std::shared_ptr<ModelMap> map_of_three(uint32_t kind) {
  auto map = ModelMap::make({"test", kind, 3, sizeof(uint32_t), sizeof(uint32_t)});
  for (const uint32_t key : {1, 2, 3}) EXPECT_EQ(map->put(&key, &key, BPF_NOEXIST), 0);
  return map;
}

std::vector<uint32_t> keys_of(ModelMap& map) {
  std::vector<uint32_t> keys;
  uint32_t key = 0;
  for (const void* last = nullptr; map.next_key(last, &key); last = &key) keys.push_back(key);
  return keys;
}

constexpr std::array<uint32_t, 5> kKey{0, 1, 2, 3, 4};

TEST(ModelMaps, AFullHashRefusesOnlyANewKey) {
  const auto map = map_of_three(BPF_MAP_TYPE_HASH);
  EXPECT_EQ(map->put(&kKey[4], &kKey[0], BPF_ANY), -E2BIG);
  EXPECT_EQ(map->put(&kKey[4], &kKey[0], BPF_EXIST), -ENOENT);
  EXPECT_EQ(map->put(&kKey[2], &kKey[0], BPF_NOEXIST), -EEXIST);
  EXPECT_EQ(map->put(&kKey[2], &kKey[4], BPF_ANY), 0);
  uint32_t value = 0;
  EXPECT_TRUE(map->read(&kKey[2], &value));
  EXPECT_EQ(value, 4);
  EXPECT_THAT(keys_of(*map), ElementsAre(1, 2, 3));
}

TEST(ModelMaps, AFullLruHashSparesWhatAProgramHasUsedButNotWhatADaemonHasRead) {
  const auto map = map_of_three(BPF_MAP_TYPE_LRU_HASH);
  uint32_t value = 0;
  map->look_up(&kKey[1]);
  map->read(&kKey[2], &value);
  EXPECT_EQ(map->put(&kKey[4], &value, BPF_ANY), 0);
  EXPECT_THAT(keys_of(*map), testing::UnorderedElementsAre(1, 3, 4));
}

TEST(ModelMaps, AListingBeginsAgainAfterAKeyThatHasGone) {
  const auto map = map_of_three(BPF_MAP_TYPE_HASH);
  EXPECT_TRUE(map->erase(&kKey[2]));
  uint32_t next = 0;
  EXPECT_TRUE(map->next_key(&kKey[2], &next));
  EXPECT_EQ(next, 1);
}

TEST(ModelMaps, AProgramMayReadAValueThatItHasRemoved) {
  const auto map = map_of_three(BPF_MAP_TYPE_HASH);
  const auto* value = static_cast<const uint32_t*>(map->look_up(&kKey[3]));
  ModelMap::Retired retired;
  EXPECT_EQ(map->remove(&kKey[3], retired), 0);
  EXPECT_EQ(map->update(&kKey[4], &kKey[4], BPF_ANY, retired), 0);
  EXPECT_EQ(*value, 3);
}

TEST(ModelMaps, ATrieGivesTheLongestPrefix) {
  struct Key {
    uint32_t length;
    std::array<uint8_t, 4> bytes;
  };
  const auto trie = ModelMap::make({"test", BPF_MAP_TYPE_LPM_TRIE, 3, sizeof(Key), sizeof(uint32_t)});
  const auto length_for = [&](const Key& key) {
    uint32_t length = 0;
    return trie->read(&key, &length) ? length : 0;
  };
  const std::array<Key, 2> prefixes{{{8, {10}}, {12, {10, 0x1f}}}};
  for (const Key& key : prefixes) trie->put(&key, &key.length, BPF_ANY);
  EXPECT_EQ(length_for({32, {10, 0x10, 1, 1}}), 12);
  EXPECT_EQ(length_for({32, {10, 0x20, 1, 1}}), 8);
  EXPECT_EQ(length_for({11, {10, 0x10}}), 8);
  EXPECT_EQ(length_for({32, {11, 0x10}}), 0);
  EXPECT_TRUE(trie->erase(&prefixes[1]));
  EXPECT_EQ(length_for({32, {10, 0x10, 1, 1}}), 8);
}

TEST(ModelMaps, ARingTakesNoMoreUntilItIsRead) {
  ModelRing ring(4096);
  size_t added = 0;
  while (ring.add(Buffer(2))) ++added;
  EXPECT_EQ(added, 255);
  EXPECT_EQ(ring.take().size(), added);
  EXPECT_TRUE(ring.add(Buffer(2)));
}

}  // namespace
}  // namespace tidemesh::lab
