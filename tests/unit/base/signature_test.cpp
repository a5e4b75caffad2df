#include "base/signature.hpp"

#include <gtest/gtest.h>

#include "base/hpke.hpp"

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

Buffer bytes_of(std::string_view text) { return {text.begin(), text.end()}; }

// RFC 9180 §A.2.1.
TEST(Hpke, SealsAsTheRfcDoesAndOpensOnlyWhatIsIntact) {
  const SecretKey fresh{*parse_key("f4ec9b33b792c372c1d2c2063507b684ef925b8c75a42dbcbf57d63ccd381600")};
  const SecretKey own{*parse_key("8057991eef8f1f1af18f4a9491d16a1ce333f695d4db8e38da75975c4478e0fb")};
  const Buffer info = bytes_of("Ode on a Grecian Urn");
  const Buffer aad = bytes_of("Count-0");
  const Buffer plain = bytes_of("Beauty is truth, truth beauty");
  const Buffer sealed = hpke::seal(hpke::recipient_of(own), fresh, info, aad, plain).value();
  EXPECT_EQ(to_hex(sealed),
            "1afa08d3dec047a643885163f1180476fa7ddb54c6a8029ea33f95796bf2ac4a"
            "1c5250d8034ec2b784ba2cfd69dbdb8af406cfe3ff938e131f0def8c8b60b4db21993c62ce81883d2dd1b51a28");
  EXPECT_EQ(hpke::open(own, info, aad, sealed), plain);
  EXPECT_FALSE(hpke::open(fresh, info, aad, sealed));
  EXPECT_FALSE(hpke::open(own, info, {}, sealed));
  for (size_t i = 0; i < sealed.size(); ++i) {
    Buffer damaged = sealed;
    damaged[i] ^= 0x80;
    EXPECT_FALSE(hpke::open(own, info, aad, damaged)) << i;
    EXPECT_FALSE(hpke::open(own, info, aad, Bytes(sealed).first(i))) << i;
  }
}

TEST(Hpke, NothingIsSealedToAKeyThatAnyoneCouldOpen) {
  for (const PublicKey& weak : {PublicKey{}, PublicKey{1}})
    EXPECT_FALSE(hpke::seal(weak, kSecret, {}, {}, Buffer{1}));
}

TEST(Hex, OnlyPairsOfDigitsAreRead) {
  EXPECT_EQ(parse_hex("0aFf"), (Buffer{10, 255}));
  for (const char* bad : {"0", "0g", "-1", "+1", " 1", "0x"}) EXPECT_FALSE(parse_hex(bad)) << bad;
  EXPECT_FALSE(parse_key("00"));
}

}  // namespace
}  // namespace tidemesh
