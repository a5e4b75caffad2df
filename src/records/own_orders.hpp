#pragma once

#include "records/record.hpp"

namespace tidemesh::records {

class RecordSet;

// Any router can give an order in this one's name, and only this one knows which it did not give. So before
// such an order replaces its own word for a phone, it puts that word aside. After a revocation it gives its
// word for each phone again, with a mark that voids whatever else bears its name. The mark must
// never void the word itself, so a word that lacks it takes it before the two meet.
class OwnOrders {
 public:
  explicit OwnOrders(RecordSet& records) : records_(records) {}

  // For a neighbour's order in this router's name. Says whether it was news.
  bool hear(const Record& order);
  // The same for one that this router gives, or that its disk has beyond doubt.
  bool take_word(const Record& order);
  // This router has given that order, just now or by a disk that has come late.
  void on_given(const Record& order);
  // Ahead of that, since it may lack the mark.
  void withdraw_denial(uint64_t phone);
  // The set has taken one in this router's name, from anywhere.
  void on_kept(const Record& order);
  void note_empty_disk() { began_empty_ = true; }
  void look_at_all() { unchecked_ = Name{Kind::admission}; }
  // Gives a few again.
  void poll();

 private:
  Name aside(uint64_t phone) const;
  std::optional<Record> in_own_name(uint64_t phone) const;
  Record word_against(const Record& order) const;
  void put_aside(const Record& word, Second ends);
  void give_again(uint64_t phone);

  RecordSet& records_;
  std::optional<Name> unchecked_;  // from here on, an order in its name may lack the mark
  bool began_empty_ = false;
};

}  // namespace tidemesh::records
