#pragma once

#include <set>

#include "admin/echo.hpp"

namespace tidemesh::admin {

// Puts a query that only the shells understand to every router, by a survey's wave.
class Inquiries {
 public:
  static constexpr size_t kMostAtOnce = 8;
  static constexpr size_t kPartBytes = 850;
  static constexpr size_t kMostParts = 32;  // a longer answer is not sent

  enum class Of : uint8_t { one_router, all };
  struct Result {
    bool finished = false;
    std::map<RouterId, Buffer> answers;
  };

  Inquiries(Context& context, Echo& echo, std::function<std::set<uint32_t>()> routed)
      : context_(context), echo_(echo), routed_(std::move(routed)) {}

  // Null if too many are under way.
  std::shared_ptr<const Result> ask(const std::string& query, Of whom);
  std::vector<Buffer> own_rows(const std::string& query) const;
  // Of the routers whose every part is among the rows.
  static std::map<RouterId, Buffer> answers_in(std::vector<Buffer> rows);

  // Empty if the query is not for this router.
  std::function<Buffer(const std::string& query)> answer = [](const std::string&) { return Buffer(); };

 private:
  void send(const std::string& query, Of whom, const std::shared_ptr<Result>& result, Time deadline,
            bool last);

  Context& context_;
  Echo& echo_;
  const std::function<std::set<uint32_t>()> routed_;
  size_t under_way_ = 0;
};

}  // namespace tidemesh::admin
