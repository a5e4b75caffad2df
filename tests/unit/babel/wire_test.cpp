#include "babel/wire.hpp"

#include <gtest/gtest.h>

#include <sstream>

#include "base/random.hpp"

namespace tidemesh::babel {
namespace {

Buffer hex(const std::string& text) {
  Buffer bytes;
  std::istringstream words(text);
  for (std::string word; words >> word;) {
    for (size_t i = 0; i < word.size(); i += 2) bytes.push_back(std::stoi(word.substr(i, 2), nullptr, 16));
  }
  return bytes;
}

// One line for each update in the body.
std::string updates_in(const std::string& body) {
  Body parsed;
  if (!parsed.parse(hex(body))) return "malformed";
  std::ostringstream text;
  for (const Tlv& tlv : parsed.tlvs()) {
    const auto& update = std::get<Update>(tlv);
    text << (update.prefix ? to_string(*update.prefix) : "all") << " from " << update.origin.value
         << " metric " << update.distance.metric << "\n";
  }
  return text.str();
}

constexpr const char* kOrigin7 = "060a 0000 0000000000000007 ";

TEST(Wire, WritesWhatTheRfcsLayOut) {
  const Prefix host = Prefix::of(Ipv4{0x64400102}, 32);
  Writer out;
  write(out, Hello{.seqno = 0x1234, .interval = Centiseconds(100)});
  write(out, Ihu{256, Centiseconds(600), parse_ipv6("fe80::1:2")});
  write(out, Update{.prefix = host, .distance = {5, 64}, .interval = kNoRefresh});
  write(out, SeqnoRequest{host, RouterId{7}, 6, 255});
  write(out, RouteRequest{});
  EXPECT_EQ(out.take(), hex("0406 0000 1234 0064  050e 03 00 0100 0258 0000000000010002 "
                            "080e 04 00 20 00 ffff 0005 0040 64400102 "
                            "0a12 01 20 0006 ff 00 0000000000000007 64400102  0902 0000"));
}

TEST(Wire, EachEncodingHasItsOwnDefaultPrefix) {
  EXPECT_EQ(updates_in(std::string(kOrigin7) +
                       "080d 01 80 18 00 0190 0001 0001 0a0102  080d 04 80 18 00 0190 0001 0002 c00002 "
                       "080b 01 00 18 02 0190 0001 0003 09      080b 04 00 20 03 0190 0001 0004 05"),
            "10.1.2.0/24 from 7 metric 1\n192.0.2.0/24 from 7 metric 2\n"
            "10.1.9.0/24 from 7 metric 3\n192.0.2.5/32 from 7 metric 4\n");
}

TEST(Wire, AnUpdateCanNameItsOwnOrigin) {
  EXPECT_EQ(updates_in("081a 02 40 80 00 0190 0001 0000 20010db8000000000000000000000009"),
            "2001:db8::9/128 from 9 metric 0\n");
}

TEST(Wire, AMandatorySubTlvVoidsItsUpdateButNotTheParserState) {
  EXPECT_EQ(
      updates_in(std::string(kOrigin7) +
                 "0810 01 80 18 00 0190 0001 0001 0a0102 800100  080e 01 00 18 02 0190 0001 0003 09 700100"),
      "10.1.9.0/24 from 7 metric 3\n");
}

TEST(Wire, ALinkLocalUpdateIsIgnoredButStillNamesTheOrigin) {
  EXPECT_EQ(
      updates_in(std::string(kOrigin7) +
                 "0812 03 40 80 00 0190 0001 0000 0000000000000009  080b 01 00 08 00 0190 0001 0001 0a"),
      "10.0.0.0/8 from 9 metric 1\n");
}

TEST(Wire, SkipsWhatItCannotUse) {
  EXPECT_EQ(updates_in("00 0102 0000 6303 010203"), "");            // padding, an unknown type
  EXPECT_EQ(updates_in("080b 01 00 08 00 0190 0001 0001 0a"), "");  // no origin
  EXPECT_EQ(updates_in("080b 01 00 10 01 0190 0001 ffff 0a"), "");  // no default prefix
  EXPECT_EQ(updates_in("080b 63 00 08 00 0190 0001 ffff 0a"), "");  // an unknown encoding
  EXPECT_EQ(updates_in("080a 00 00 00 00 0190 0001 0001"), "");     // a wildcard that is no retraction
  EXPECT_EQ(updates_in("080a 00 00 00 01 0190 0001 ffff"), "");     // a wildcard that omits something
  for (const std::string id : {"0000000000000000", "ffffffffffffffff"}) {
    EXPECT_EQ(updates_in(kOrigin7 + ("060a 0000 " + id) + " 080b 01 00 08 00 0190 0001 0001 0a"), "");
  }
  EXPECT_EQ(updates_in("080a 00 00 00 00 0190 0001 ffff"), "all from 0 metric 65535\n");
  EXPECT_EQ(updates_in("080b 01 00 04 00 0190 0001 ffff ff"), "240.0.0.0/4 from 0 metric 65535\n");
}

TEST(Wire, RefusesMalformedBodies) {
  for (const char* body : {"04", "0406 0000", "0402 0000", "080f 01 00 21 00 0190 0001 ffff 0102030405",
                           "080b 01 00 20 00 0190 0001 ffff 01", "0408 0000 0001 0064 0505", "e201 00"}) {
    EXPECT_EQ(updates_in(body), "malformed") << body;
  }
  for (const char* packet : {"", "2a02 00", "2b02 0000", "2a03 0000", "2a02 0001"}) {
    EXPECT_FALSE(open_envelope(hex(packet))) << packet;
  }
}

TEST(Wire, MessagesOutliveTheirPacket) {
  const std::vector<Buffer> sent{Buffer(3, 1), Buffer(600, 2), Buffer(255, 3)};
  Writer out;
  for (const Buffer& message : sent) write_message(out, message);
  Buffer packet = out.take();
  Body body;
  ASSERT_TRUE(body.parse(packet));
  std::ranges::fill(packet, 0);
  std::vector<Buffer> read;
  for (const Tlv& tlv : body.tlvs()) {
    const Bytes message = std::get<Message>(tlv).bytes;
    read.emplace_back(message.begin(), message.end());
  }
  EXPECT_EQ(read, sent);
}

TEST(Wire, MutatedBodiesGiveOnlyValidPrefixes) {
  const Buffer valid = hex(std::string(kOrigin7) +
                           "080d 01 80 18 00 0190 0001 0001 0a0102 080b 01 00 18 02 0190 0001 0003 09 "
                           "081a 02 c0 80 00 0190 0001 0000 20010db8000000000000000000000009");
  Random random(1);
  int seen = 0;
  for (int round = 0; round < 50000; ++round) {
    Buffer body = valid;
    for (int i = 0; i < 2; ++i) body[random.below(body.size())] = random.next() >> random.below(64);
    Body parsed;
    parsed.parse(body);
    for (const Tlv& tlv : parsed.tlvs()) {
      const auto* update = std::get_if<Update>(&tlv);
      if (!update || !update->prefix) continue;
      ASSERT_EQ(parse_prefix(to_string(*update->prefix)), update->prefix);
      ++seen;
    }
  }
  EXPECT_GT(seen, 50000);
}

}  // namespace
}  // namespace tidemesh::babel
