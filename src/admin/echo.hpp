#pragma once

#include <bitset>
#include <boost/circular_buffer.hpp>

#include "admin/channels.hpp"

namespace tidemesh::admin {

// Collects rows from every router that can be reached, by Chang's echo algorithm. A question spreads over
// every link. Each router answers to the neighbour that asked it first, with its own rows and those behind
// it, so the rows share frames and compress together.
class Echo {
 public:
  static constexpr size_t kMaxWaves = 128;             // at once; a router gives no rows to another
  static constexpr size_t kMaxRows = 8 * kMaxAnchors;  // held for all of them

  struct Question {
    static constexpr Topic kTopic = Topic::question;
    uint32_t wave = 0;
    bool links = false;
    auto fields() { return std::tie(wave, links); }
  };
  struct Answer {
    static constexpr Topic kTopic = Topic::answer;
    uint32_t wave = 0;
    bool last = false;
    Bytes page;
    auto fields() { return std::tie(wave, last, page); }
  };
  using Message = std::variant<Question, Answer>;

  using OwnRows = std::function<std::vector<Buffer>(bool links)>;
  // `bytes` is what the answers took of this router's links, headers included.
  using Done = std::function<void(const std::vector<Buffer>& rows, size_t bytes)>;

  Echo(Context& context, const mesh::Mesh& mesh, Channels& channels, OwnRows own_rows)
      : context_(context), mesh_(mesh), channels_(channels), own_rows_(std::move(own_rows)) {}

  // Time enough for two waves over all the routers in reach.
  Duration limit() const;
  // Calls `done` when all have answered, or with what has come after `limit`.
  void ask(bool links, Duration limit, Done done);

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
  };

  Wave& join(const Question& question, std::optional<NeighbourId> parent);
  void advance(uint32_t number);
  void end(uint32_t number);
  std::vector<uint32_t> numbers() const;

  Context& context_;
  const mesh::Mesh& mesh_;
  Channels& channels_;
  const OwnRows own_rows_;
  std::map<uint32_t, Wave> waves_;
  // A link that has just come up can bring a question again.
  boost::circular_buffer<uint32_t> ended_{4 * kMaxWaves};
};

}  // namespace tidemesh::admin
