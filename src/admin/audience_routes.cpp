#include "admin/audience_routes.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "model/session_text.h"

namespace touchline::admin {
namespace {

using util::json;

constexpr std::size_t max_cuts = 64;

/// With those of `member`, `country` and `language` that are known. An erasure's blank reads as the first
/// language, which is true only if the session had a profile before, as one with any count has.
json with_viewer(json shown, const model::catalogue& choices, const sessions::viewer_profile& viewer,
                 bool has_counts = false) {
  if (viewer.known_member() != 0) {
    shown["member"] = member_text(viewer.member);
  }
  if (viewer.country.known()) {
    shown["country"] = viewer.country.text();
  }
  const bool is_blank = viewer == sessions::viewer_profile{sessions::erased_member} && !has_counts;
  if (!viewer.empty() && !is_blank && viewer.language < choices.languages_size()) {
    shown["language"] = choices.languages(viewer.language);
  }
  return shown;
}

json sessions_json(const model::catalogue& choices, const std::vector<sessions::audience_entry>& entries) {
  json listed = json::array();
  for (const sessions::audience_entry& each : entries) {
    json& shown =
        listed.emplace_back(with_viewer({{"session", session_text(each.session)}}, choices, each.viewer,
                                        !each.impressions.empty() || !each.delivered.empty()));
    shown["ended"] = each.ended;
    if (!each.impressions.empty()) {
      shown["impressions"] = each.impressions;
    }
    if (!each.delivered.empty()) {
      shown["delivered"] = each.delivered;
    }
  }
  return listed;
}

/// Adds `joined` to the answer. `known` is nothing if the replicas did not say.
sessions::lookup_callback answer_with(const http::response_handle& reply, std::optional<json> known) {
  return [reply, known = std::move(known)](std::optional<bool> joined) mutable {
    if (joined && known) {
      (*known)["joined"] = *joined;
      reply.json(200, util::dump(*known), http::no_store);
    } else {
      reply.problem(503, "Too few of the replicas that list members' sessions answered. Try again.");
    }
  };
}

}  // namespace

void serve_session(sessions::accounts& accounts, const model::match_info& match, session_id session,
                   bool names_viewer, const http::response_handle& reply) {
  accounts.viewer_of(match.id(), session, [=, &accounts](const auto& viewer) {
    accounts.find_session(
        match.id(), sessions::member_layout::of(match), session,
        answer_with(reply,
                    viewer ? std::optional(with_viewer(json::object(), match.choices(),
                                                       names_viewer ? *viewer : sessions::viewer_profile()))
                           : std::nullopt));
  });
}

void serve_member(sessions::accounts& accounts, const model::match_info& match, member_id member,
                  const http::response_handle& reply) {
  accounts.sessions_of(match.id(), member, [=, &accounts](const auto& found) {
    std::optional<json> known;
    if (found) {
      known = json{{"member", member_text(member)}, {"sessions", sessions_json(match.choices(), *found)}};
    }
    accounts.find_member(match.id(), sessions::member_layout::of(match), member,
                         answer_with(reply, std::move(known)));
  });
}

std::optional<impression_query> as_audience_query(impression_query query, const http::request& request,
                                                  const http::response_handle& reply) {
  query.wants = impression_query::subject::audience;
  query.sponsor = request.parameter("sponsor");
  const std::string cuts = request.parameter("cuts").value_or("");
  for (const absl::string_view text : absl::StrSplit(cuts, ',', absl::SkipEmpty())) {
    segment_number cut = 0;
    if (!absl::SimpleAtoi(text, &cut) || query.cuts.size() == max_cuts ||
        (!query.cuts.empty() && cut <= query.cuts.back())) {
      reply.problem(400,
                    fmt::format("'cuts' is up to {} rising segment numbers, with commas between.", max_cuts));
      return std::nullopt;
    }
    query.cuts.push_back(cut);
  }
  return query;
}

void read_audience(sessions::accounts& accounts, const model::match_info& match,
                   const impression_query& query, const sessions::totals& counted,
                   const std::function<void(std::optional<json>)>& done) {
  sessions::audience_query asked{.cuts = query.cuts};
  if (query.sponsor) {
    const auto& names = match.choices().sponsors();
    const auto found = std::ranges::find(names, *query.sponsor);
    asked.sponsor = found == names.end() ? no_sponsor : found - names.begin();
  }
  accounts.audience_of(match.id(), counted.bill, asked, query.cursor,
                       [match, counted, done](const auto& page) {
                         std::optional<json> shown;
                         if (page) {
                           shown = json{{"match", match.name()},
                                        {"final", counted.is_final},
                                        {"next", page->next ? json(*page->next) : json()}};
                           (*shown)["stretches"] = page->stretches;
                           (*shown)["sessions"] = sessions_json(match.choices(), page->sessions);
                         }
                         done(std::move(shown));
                       });
}

}  // namespace touchline::admin
