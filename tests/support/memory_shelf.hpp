#pragma once

#include "admin/spreader.hpp"

namespace tidemesh::test {

inline constexpr SecretKey kOperator{{7}};

struct Bundle {
  admin::Manifest manifest;
  Buffer body;
};

inline Bundle random_bundle(uint32_t blocks, admin::Serial serial, const SecretKey& secret = kOperator) {
  admin::Manifest manifest{.serial = serial, .label = "next", .size = blocks * admin::kBlockSize};
  Buffer body(manifest.size);
  Random random(serial.count());
  std::ranges::generate(body, [&] { return random.next(); });
  for (uint32_t end = manifest.size; end > 0; end -= admin::kBlockSize) {
    std::ranges::copy(manifest.first, &body[end - manifest.first.size()]);
    manifest.first = admin::digest_of(Bytes(body).first(end).last(admin::kBlockSize));
  }
  manifest.as_signed = sign_manifest(manifest, secret);
  return {manifest, body};
}

// Routers share the bodies, since each could not have its own. It counts what is written that is not in them.
class MemoryShelf final : public admin::Spreader::Shelf {
 public:
  MemoryShelf(Context& context, std::span<const Bundle> bundles) : context_(context), bundles_(bundles) {}

  void write(const admin::Manifest& manifest, uint32_t offset, Buffer block,
             std::function<void()> done) override {
    wrong_blocks += block == part_of(manifest, offset, block.size()) ? 0 : 1;
    later(std::move(done));
  }
  void read(const admin::Manifest& manifest, uint32_t offset, uint32_t size,
            std::function<void(Buffer)> done) override {
    Buffer bytes = part_of(manifest, offset, size);
    if (rotten) bytes.front() ^= 1;
    later([bytes, done] { done(bytes); });
  }

  bool rotten = false;
  size_t wrong_blocks = 0;

 private:
  Buffer part_of(const admin::Manifest& manifest, uint32_t offset, size_t size) const {
    const auto same = [&](const Bundle& each) { return each.manifest.serial == manifest.serial; };
    const Bytes part = Bytes(std::ranges::find_if(bundles_, same)->body).subspan(offset, size);
    return {part.begin(), part.end()};
  }
  void later(std::function<void()> action) {
    timers_.remove_if([](const Timer& timer) { return timer.due() == kNever; });
    context_.after(timers_.emplace_back(), 1ms, std::move(action));
  }

  Context& context_;
  std::span<const Bundle> bundles_;
  std::list<Timer> timers_;
};

}  // namespace tidemesh::test
