#pragma once

#include <list>
#include <optional>

#include "base/address.hpp"
#include "linux/io/event_loop.hpp"

namespace tidemesh::os {

// Answers one request on each connection, and never waits for a client.
class StreamServer {
 public:
  // Appends the next part of an answer, which may be nothing, and says whether more will come. It is
  // called only once the last part has been sent.
  using Answer = std::function<bool(std::string& out)>;
  struct Reply {
    Reply(Answer ready, bool no_end = false) : answer(std::move(ready)), endless(no_end) {}
    // For an answer that takes time. `ask` is called at every poll until it gives one.
    static Reply later(std::function<Answer()> ask) {
      Reply reply(nullptr);
      reply.awaited = std::move(ask);
      return reply;
    }

    Answer answer;
    bool endless;  // asked for more only after wake()
    std::function<Answer()> awaited;
  };
  using Handler = std::function<Reply(std::string_view request)>;

  // A request ends at `terminator`.
  StreamServer(EventLoop& loop, Fd listener, std::string_view terminator, Handler handler);

  void wake();
  Time poll(Time now);

 private:
  struct Connection {
    Fd socket;
    Time deadline;
    std::string buffer;  // the request, and then the part of the answer that is not yet sent
    std::optional<Reply> reply;
    bool more = true;
    bool blocked = false;
    uint32_t events = EPOLLIN;

    bool awaiting() const { return reply && !reply->answer; }
  };
  using Place = std::list<Connection>::iterator;

  void accept();
  void listen_if_room();
  void serve(Place connection, bool woken);
  bool read(Connection& connection);
  bool write(Connection& connection);
  void watch(Connection& connection, uint32_t events);
  void close(Place connection);

  EventLoop& loop_;
  const Fd listener_;
  const std::string_view terminator_;
  const Handler handler_;
  std::list<Connection> connections_;
  Time rest_until_ = kNever;  // of the listener
  bool listening_ = true;
  bool changed_ = false;  // or an answer is awaited, so that the next poll must visit the connections
  Time due_ = kNever;
};

// For the daemon's user only. Takes the place of a socket that a killed daemon left.
Fd listen_at_path(const std::string& path);
Fd listen_at_port(const Prefix& address, uint16_t port);

}  // namespace tidemesh::os
