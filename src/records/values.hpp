#pragma once

#include "core/messages.hpp"
#include "records/record.hpp"

// A value with fields is written as a message is, so a later release may add to its end.
namespace tidemesh::records {

template <wire::Record Value>
std::string to_value(const Value& value) {
  Writer out;
  wire::put(out, value);
  return {out.bytes().begin(), out.bytes().end()};
}

template <wire::Record Value>
Value value_of(const Record& record) {
  const Buffer bytes(record.value.begin(), record.value.end());
  Reader in(bytes);
  Value value;
  wire::get_to_end(in, value);
  return value;
}

}  // namespace tidemesh::records
