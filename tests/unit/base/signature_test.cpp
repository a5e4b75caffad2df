#include "base/signature.hpp"

#include <gtest/gtest.h>

namespace tidemesh {
namespace {

// RFC 8032 §7.1, test 1.
const SecretKey kSecret{*parse_key("9d61b19deffd5a60ba844af492ec2cc44449c5697b326919703bac031cae7f60")};

TEST(Signature, APublicKeyIsTheOneInTheRfc) {
  EXPECT_EQ(to_hex(public_key_of(kSecret)),
            "d75a980182b10ab7d54bfed3c964073a0ee172f3daa62325af021a68f707511a");
}

TEST(Signature, IsGoodOnlyForItsSignerPurposeAndMessage) {
  const Buffer message{'b', 'c'};
  const Signature signature = sign(kSecret, "a", message);
  const PublicKey signer = public_key_of(kSecret);
  EXPECT_TRUE(verify(signer, "a", message, signature));
  EXPECT_FALSE(verify(public_key_of({}), "a", message, signature));
  EXPECT_FALSE(verify(signer, "b", message, signature));
  EXPECT_FALSE(verify(signer, "ab", Buffer{'c'}, signature));
  EXPECT_FALSE(verify(signer, "a", Buffer{'b', 'd'}, signature));
  EXPECT_FALSE(verify(signer, "a", message, Bytes(signature).first(63)));
}

TEST(Hex, OnlyPairsOfDigitsAreRead) {
  EXPECT_EQ(parse_hex("0aFf"), (Buffer{10, 255}));
  for (const char* bad : {"0", "0g", "-1", "+1", " 1", "0x"}) EXPECT_FALSE(parse_hex(bad)) << bad;
  EXPECT_FALSE(parse_key("00"));
}

}  // namespace
}  // namespace tidemesh
