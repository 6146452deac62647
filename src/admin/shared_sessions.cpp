#include "admin/shared_sessions.h"

#include <algorithm>

#include "model/session_text.h"

namespace touchline::admin {

std::vector<shared_session> most_shared(std::vector<shared_session> sessions) {
  constexpr std::size_t max_named = 20;
  std::ranges::sort(sessions, std::greater{}, [](const shared_session& each) {
    return std::tuple(each.copies(), std::string_view(each.session()), each.member());
  });
  std::vector<shared_session> named;
  for (shared_session& each : sessions) {
    if (named.size() < max_named &&
        std::ranges::count(named, each.session(), &shared_session::session) == 0) {
      named.push_back(std::move(each));
    }
  }
  return named;
}

util::json to_json(const std::vector<shared_session>& sessions) {
  util::json list = util::json::array();
  for (const shared_session& each : sessions) {
    list.push_back({{"session", each.session()},
                    {"match", each.match()},
                    {"member", each.member() == 0 ? util::json() : util::json(member_text(each.member()))},
                    {"copies", each.copies()}});
  }
  return list;
}

}  // namespace touchline::admin
