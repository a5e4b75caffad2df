#pragma once

#include <bitset>
#include <boost/circular_buffer.hpp>

#include "admin/channels.hpp"

namespace tidemesh::admin {

// Collects rows from every router that can be reached, by Chang's echo algorithm. A question spreads over
// every link. Each router answers to the neighbour that asked it first, with its own rows and those behind
// it, so the rows share frames and compress together.
//
// Many waves at once would overfill the links with the same rows. The one with the lowest number goes first
// everywhere, and its asker then lends what it got to the others, back along the paths of their questions.
class Echo {
 public:
  static constexpr size_t kMaxWaves = 128;             // at once; a router gives no rows to another
  static constexpr size_t kMaxRows = 8 * kMaxAnchors;  // held for all of them

  static constexpr size_t kLongestQuery = 128;

  struct Question {
    static constexpr Topic kTopic = Topic::question;
    uint32_t wave = 0;
    bool links = false;
    std::string query;  // an inquiry's; empty in a survey
    auto fields() { return std::tie(wave, links, query); }
  };
  struct Answer {
    static constexpr Topic kTopic = Topic::answer;
    uint32_t wave = 0;
    bool last = false;
    Bytes page;
    bool lent = false;  // the wave is over, and its rows are on their way to other askers
    auto fields() { return std::tie(wave, last, page, lent); }
  };
  using Message = std::variant<Question, Answer>;

  using OwnRows = std::function<std::vector<Buffer>(const Question&)>;
  struct Result {
    std::vector<Buffer> rows;
    size_t bytes = 0;              // what the answers took of this router's links, headers included
    std::optional<Time> borrowed;  // when the wave that they are really from passed here
  };
  using Done = std::function<void(const Result&)>;

  Echo(Context& context, const mesh::Mesh& mesh, Channels& channels, OwnRows own_rows)
      : context_(context), mesh_(mesh), channels_(channels), own_rows_(std::move(own_rows)) {}

  // Time enough for two waves over all the routers in reach.
  Duration limit() const;
  // Calls `done` when all have answered, or with what has come after `limit`.
  void ask(Question question, bool may_borrow, Duration limit, Done done);

  void on_neighbour_down(NeighbourId neighbour);
  void on_idle(NeighbourId neighbour);
  void on_message(NeighbourId from, const Question& question);
  void on_message(NeighbourId from, const Answer& answer);

 private:
  struct Wave {
    std::optional<NeighbourId> parent;  // none where it began
    Done done;
    std::bitset<babel::kMaxNeighbours> awaited;
    std::vector<Buffer> rows;
    size_t bytes = 0;
    bool hurried = false;  // sends rows on as they come
    Timer timer;
    std::vector<Buffer> borrowed;
  };
  // What is remembered of a wave, even after its end.
  struct Passage {
    Question question;
    Time came;
    std::optional<NeighbourId> parent;
    bool may_borrow = true;
    std::optional<uint32_t> lender;      // the wave whose rows go to this one's asker
    std::optional<NeighbourId> lent_by;  // who passes on this one's own rows
  };

  Wave& join(const Question& question, std::optional<NeighbourId> parent);
  void advance(uint32_t number);
  void end(uint32_t number, std::optional<Time> borrowed = {});
  Passage* passage_of(uint32_t number);
  bool may_lend(const Passage& lender, const Passage& other) const;
  void choose_borrowers(const Passage& lender);
  void lend(uint32_t number);
  void on_lent(NeighbourId from, const Answer& answer);
  void pass_on(const Answer& answer, std::optional<NeighbourId> from);
  std::vector<uint32_t> numbers() const;

  Context& context_;
  const mesh::Mesh& mesh_;
  Channels& channels_;
  const OwnRows own_rows_;
  std::map<uint32_t, Wave> waves_;
  // A link that has just come up can bring a question again.
  boost::circular_buffer_space_optimized<Passage> passages_{5 * kMaxWaves};
};

}  // namespace tidemesh::admin
