#pragma once

#include "linux/bpf/maps.hpp"

// Token buckets, one for each sender that is spending just now. One that is full again is free for another.
namespace tidemesh::bpf {

enum class Budget : __u32 { control, traffic, errors, others_errors, refusals, receipts, flows, kinds };

constexpr __u32 kBucketRows = 128;  // for each kind

struct Bucket {
  __u64 sender;
  __u64 paid;
};

struct BucketRow {
  Bucket buckets[4];
};

}  // namespace tidemesh::bpf

extern "C" {
MAP(bucket_rows, BPF_MAP_TYPE_ARRAY, 0, static_cast<__u32>(Budget::kinds) * kBucketRows, __u32, BucketRow);
}

namespace tidemesh::bpf {

// Only if four others are spending in its row does a sender share with one. The salt keeps them from choosing
// it.
VERIFIED_ONCE bool afford_own(Budget kind, __u64 sender, __u64 per_second, __u64 burst) {
  const __u32 key =
      static_cast<__u32>(kind) * kBucketRows + spread(label_of(sender, tables.salt)) % kBucketRows;
  auto* row = lookup<BucketRow>(&bucket_rows, &key);
  if (row == nullptr) return false;
  Bucket* fullest = row->buckets;
  for (Bucket& bucket : row->buckets) {
    if (bucket.sender == sender) return afford(bucket.paid, per_second, burst);
    if (bucket.paid < fullest->paid) fullest = &bucket;
  }
  fullest->sender = sender;
  return afford(fullest->paid, per_second, burst);
}

}  // namespace tidemesh::bpf
