// Stock players get their own composites from a cache, which fetches each from an edge whose link carries 42
// viewers.
#include <gmock/gmock.h>

#include "edge/cdn/shared_route.h"
#include "edge/simulated_network.h"
#include "support/recorded_reply.h"
#include "util/bytes.h"

namespace touchline::testing {
namespace {

using ::testing::HasSubstr;

struct cdn_combinations : ::testing::Test {
  /// The cache's one request for an object.
  struct miss final : recorded_reply {
    explicit miss(cdn_combinations& in) : test(in) {}
    void respond(const http::response& whole) override {
      status = whole.status;
      body = whole.chain.empty() ? "" : *whole.chain.front();
      test.machine.window().sending(socket, 0, whole.body_bytes(), whole.traffic);
      socket.send(test.net.world, test.machine.link(), test.machine.host.now_ms(), whole.body_bytes(),
                  [](double /*at_ms*/) {});
    }

    cdn_combinations& test;
    simulated_socket socket;
  };

  cdn_combinations() {
    net.set_costs({.link_mbit_s = 20, .stated_mbit_s = 20});
    net.set_segment_bytes(100'000);
    match.info.mutable_choices()->set_pixels(true);
    machine.compositor.has_bands = true;
    machine.core.context().cdn.set_working(true);
    net.start_match(1);
    net.run_s(5);
  }

  [[nodiscard]] segment_number newest() const { return match.next() - 1; }
  static session_claims fan(int index, int combinations = 400) {
    return {.session = {.random = 5000U + index}, .match = 1, .first_choice = nth(index % combinations)};
  }
  simulated_connection& ask(const session_claims& session, segment_number number,
                            std::string_view query = "") {
    simulated_connection& line = lines.emplace_back();
    machine.core.segments().get({{.query = query}, line.open(machine, machine.host.now_ms()), session, match},
                                number);
    return line;
  }
  simulated_connection::answer get(const session_claims& session, segment_number number,
                                   std::string_view query = "") {
    const simulated_connection& line = ask(session, number, query);
    net.world.run_until([&] { return line.last.has_value(); }, 4000);
    return line.last.value();
  }
  static std::string path_in(const simulated_connection::answer& got) {
    const std::size_t start = got.headers.find(edge::shared_route_prefix);
    return start == std::string::npos ? "" : got.headers.substr(start, got.headers.find('?', start) - start);
  }
  const miss& cached(const std::string& path) {
    const auto [entry, is_new] = cache.try_emplace(path, *this);
    if (is_new) {
      const std::array fields{http::http_field{"Authorization", "Bearer token"}};
      route.get({.path = path, .fields = fields}, {entry->second, 0});
    }
    return entry->second;
  }
  const miss& fetch(const std::string& path) {
    const miss& pulled = cached(path);
    net.world.run_until([&] { return pulled.status != 0; }, 4000);
    return pulled;
  }

  /// Each asks for every segment once it is a period old. Returns the share of the last that was their own.
  double watch(int fans, int combinations, int periods) {
    int own = 0;
    std::vector<std::tuple<const miss*, segment_number, combination>> fetched;
    for (int period = 0; period < periods; ++period) {
      const segment_number number = newest() - 1;
      for (int index = 0; index < fans; ++index) {
        const session_claims session = fan(index, combinations);
        simulated_connection& line = ask(session, number);
        line.on_response = [this, &line, &fetched, number, session] {
          if (line.last->status == 307) {
            fetched.emplace_back(&cached(path_in(*line.last)), number, session.first_choice);
          }
        };
        net.world.run_for(segment_period_ms / fans);
      }
    }
    const segment_number last = std::get<1>(fetched.back());
    net.world.run_for(2 * segment_period_ms);
    EXPECT_EQ(std::ssize(fetched), fans * periods);
    for (const auto& [got, number, choice] : fetched) {
      EXPECT_EQ(got->status, 200);
      EXPECT_THAT(got->body, ::testing::AnyOf("plain", fake_compositor::label(number, choice)));
      own += number == last && got->body != "plain" ? 1 : 0;
    }
    return static_cast<double>(own) / fans;
  }

  simulated_network net{{.machines = 1, .cdn = {.url = "http://cdn", .carries = "all"}}};
  simulated_edge& machine = net.edges[0];
  feed::match& match = machine.feed.match(1);
  cluster::keys secrets{.cdn_token = {{util::sha256("token")}}};
  edge::shared_route route{machine.core.context(), machine.core.segments(), secrets};
  std::deque<simulated_connection> lines;
  std::map<std::string, miss> cache;
};

TEST_F(cdn_combinations, viewers_who_share_a_combination_share_a_url_and_the_edge_makes_it_only_on_a_miss) {
  const std::string first = path_in(get(fan(0, 2), newest()));
  EXPECT_EQ(path_in(get(fan(2, 2), newest())), first);
  const std::string other = path_in(get(fan(1, 2), newest()));
  EXPECT_EQ(machine.compositor.rendered, 0);
  const segment_number number = newest();
  EXPECT_EQ(fetch(first).body, fake_compositor::label(number, nth(0)));
  EXPECT_EQ(fetch(other).body, fake_compositor::label(number, nth(1)));
}

TEST_F(cdn_combinations, a_change_made_while_a_request_is_held_is_in_its_redirect) {
  const segment_number next = match.next();
  const simulated_connection& line = ask(fan(0), next);
  net.world.run_for(100);
  machine.sessions.set(fan(0).session, nth(7));
  ASSERT_TRUE(net.world.run_until([&] { return line.last.has_value(); }, 4000));
  EXPECT_EQ(fetch(path_in(*line.last)).body, fake_compositor::label(next, nth(7)));
}

TEST_F(cdn_combinations, an_app_keeps_its_receipt) {
  const segment_number number = newest();
  const auto got = get(fan(3), number, "wait=1000&cdn=1");
  EXPECT_THAT(got.viewer_box, HasSubstr("receipt"));
  EXPECT_EQ(fetch(path_in(got)).body, fake_compositor::label(number, nth(3)));
}

TEST_F(cdn_combinations, a_marked_segments_url_has_the_sessions_mark_and_none_is_made_without_one) {
  machine.feed.in_each_seal.set_mark_key(std::string(16, 'k'));
  net.run_s(2);
  std::set<std::string> paths;
  for (int index = 0; index < 24; ++index) {
    paths.insert(path_in(get(fan(index, 1), 3)));
  }
  EXPECT_EQ(paths.size(), 4);
  edge::shared_object unmarked = edge::shared_object::parse(*paths.begin()).value();
  unmarked.variant.value().mark = 0;
  EXPECT_EQ(fetch(unmarked.path()).status, 404);
}

TEST_F(cdn_combinations, a_clean_picture_is_an_object_of_its_own) {
  match.info.mutable_choices()->add_pictures(static_cast<std::uint32_t>(picture_choice::clean));
  model::further_base& clean = *machine.feed.in_each_seal.add_further_bases();
  clean.set_kind(model::clean_base);
  clean.set_hash("clean");
  net.run_s(2);
  session_claims session = fan(0);
  session.first_choice.picture = picture_choice::clean;
  edge::shared_object given = edge::shared_object::parse(path_in(get(session, newest()))).value();
  EXPECT_TRUE(given.source.clean);
  EXPECT_EQ(fetch(given.path()).status, 200);
  given.source.clean = false;
  EXPECT_EQ(fetch(given.path()).status, 404);
}

TEST_F(cdn_combinations, a_blackout_that_begins_while_a_request_is_held_leaves_it_no_url) {
  const simulated_connection& line = ask(fan(0), match.next());
  match.info.mutable_choices()->mutable_rights()->set_allow(true);  // of no country
  ASSERT_TRUE(net.world.run_until([&] { return line.last.has_value(); }, 4000));
  EXPECT_EQ(path_in(*line.last), "");
}

TEST_F(cdn_combinations, a_composite_that_cannot_be_made_is_never_plain_under_its_name) {
  machine.compositor.failing.insert(nth(0));
  EXPECT_EQ(fetch(path_in(get(fan(0), newest()))).status, 503);
}

TEST_F(cdn_combinations, a_redirect_counts_once_the_player_has_gone_on_and_only_while_the_cdn_works) {
  get(fan(0), 0);
  EXPECT_THAT(machine.sessions.delivered, ::testing::IsEmpty());
  get(fan(0), 1);
  EXPECT_THAT(machine.sessions.delivered, ::testing::ElementsAre(0));
  machine.core.context().cdn.set_working(false);
  get(fan(0), 2);
  EXPECT_THAT(machine.sessions.delivered, ::testing::ElementsAre(0));
}

TEST_F(cdn_combinations, ten_times_the_links_audience_keep_their_overlays_if_they_share_a_few) {
  EXPECT_EQ(watch(400, 20, 6), 1.0);
}

TEST_F(cdn_combinations, rare_combinations_take_only_what_the_edges_own_viewers_leave) {
  net.join(1, 20, 8000);  // apps that cannot use a CDN
  net.run_s(12);
  const millis alone_ms = net.run_s(10).longest_ms;
  net.seen = {};
  const double own = watch(200, 200, 10);
  EXPECT_THAT(own * 200, ::testing::AllOf(::testing::Ge(17), ::testing::Le(25)));
  EXPECT_EQ(net.seen.plain + net.seen.late, 0);
  EXPECT_LE(net.seen.longest_ms, alone_ms + 200);  // misses that have begun go on, at 40 ms each
}

TEST(miss_budget, offers_more_as_the_cache_is_seen_to_hit_and_less_once_a_miss_fails) {
  edge::miss_budget budget;
  std::uint64_t object = 0;
  millis now_ms = 0;
  const auto period = [&](double miss_ratio) {
    int admitted = 0;
    for (int asked = 0; asked < 1000; ++asked) {
      admitted += budget.admit(++object, 100, {1000}, now_ms) ? 1 : 0;
    }
    const auto bytes = static_cast<std::size_t>(admitted * 100 * miss_ratio);
    budget.miss_came(bytes);
    budget.miss_answered(bytes);
    budget.end_period();
    now_ms += 2 * segment_period_ms;
    return admitted;
  };
  for (const int expected : {10, 20, 40, 80, 80}) {
    EXPECT_EQ(period(0.125), expected);
  }
  budget.miss_failed();
  period(0.125);
  EXPECT_EQ(period(0.125), 64);
  for (int later = 0; later < 3; ++later) {
    period(1);
  }
  EXPECT_EQ(period(1), 10);
}

TEST(miss_budget, a_loop_goes_by_the_misses_that_come_to_the_others) {
  const auto tally = std::make_shared<edge::miss_tally>();
  tally->loops = 2;
  std::array<edge::miss_budget, 2> loops;
  std::ranges::for_each(loops, [&](edge::miss_budget& each) { each.share(tally); });
  std::uint64_t object = 0;
  for (int period = 0; period < 5; ++period) {
    std::size_t admitted = 0;
    for (edge::miss_budget& each : loops) {
      while (each.admit(++object, 100, {1000}, 2 * segment_period_ms * period)) {
        ++admitted;
      }
    }
    EXPECT_EQ(admitted, period < 4 ? 20 : 16) << period;
    loops[0].miss_came(100 * admitted);
    loops[0].miss_answered(100 * admitted);
    if (period == 3) {
      loops[0].miss_failed();
    }
    std::ranges::for_each(loops, &edge::miss_budget::end_period);
  }
}

}  // namespace
}  // namespace touchline::testing
