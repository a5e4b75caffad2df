#include "records/signing.hpp"

#include "records/packing.hpp"

namespace tidemesh::records {
namespace {

constexpr std::string_view kPurpose = "tidemesh record";

Buffer covered(Record record) {
  record.signature.clear();
  return pack_alone(record);
}

}  // namespace

Record signed_with(const SecretKey& secret, Record record) {
  const Signature signature = sign(secret, kPurpose, covered(record));
  record.signature.assign(signature.begin(), signature.end());
  return record;
}

bool signed_by(const PublicKey& signer, const Record& record) {
  return verify(signer, kPurpose, covered(record), Buffer(record.signature.begin(), record.signature.end()));
}

bool signed_twice(const Record& one, const Record& other) {
  return !one.signature.empty() && !other.signature.empty() && one.signature != other.signature &&
         covered(one) == covered(other);
}

Buffer pack_alone(const Record& record) {
  Writer out;
  Preceding none;
  pack(out, none, record);
  return out.take();
}

std::optional<Record> unpack_alone(Bytes packed) {
  Unpacker in(packed);
  const Record* record = in.next();
  return record != nullptr && !record->dated ? std::optional(*record) : std::nullopt;
}

}  // namespace tidemesh::records
