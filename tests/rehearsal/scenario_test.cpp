#include "rehearsal/scenario/scenario.h"

#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "build_paths.h"
#include "rehearsal/coordinator/targets.h"
#include "rehearsal/report/report_text.h"
#include "rehearsal/run.h"
#include "rehearsal/scenario/audience.h"
#include "rehearsal/small_cluster.h"
#include "support/scratch_folder.h"
#include "util/files.h"

namespace touchline::rehearsal {
namespace {

using ::testing::AllOf;
using ::testing::ElementsAre;
using ::testing::HasSubstr;

const std::string min = R"(name = "día"
seed = 1
duration_s = 100
[network]
sites = 40
machines_per_site = 25
capacity = 1500
[audience]
viewers = [[0, 0], [50, 1000000]]
)";

std::string refusal(const std::string& text) {
  try {
    parse_scenario(text, "a.toml");
    return "accepted";
  } catch (const std::runtime_error& error) {
    return error.what();
  }
}

std::string with(const std::string& happening) {
  return min + "[[happening]]\nat_s = 10\n" + happening;
}

TEST(Scenario, EveryShippedFileReads) {
  int files = 0;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(TOUCHLINE_SOURCE_DIR "/scenarios")) {
    if (entry.path().extension() == ".toml") {
      EXPECT_EQ(refusal(read_scenario_text(entry.path())), "accepted");
      ++files;
    }
  }
  EXPECT_GE(files, 5);
}

TEST(Scenario, ABomAndCrlfChangeNothing) {
  const std::string windows = "\xEF\xBB\xBF" + absl::StrReplaceAll(min, {{"\n", "\r\n\r\n"}});
  EXPECT_EQ(scenario_json(parse_scenario(windows, "")), scenario_json(parse_scenario(min, "")));
  EXPECT_EQ(parse_scenario(windows, "").name, "día");
}

TEST(Scenario, EachOtherMatchHasAFiftiethOfTheAudienceAndItsOwnSeed) {
  const scenario whole =
      parse_scenario(with("do = \"pause\"\ntarget = \"site:all\"\n[match]\nother_matches = 2"), "");
  EXPECT_EQ(scenario_json(match_of(whole, 0)), scenario_json(whole));
  const scenario other = match_of(whole, 1);
  EXPECT_EQ(audience(other).slots(), 20'000);
  EXPECT_TRUE(other.happenings.empty());
  EXPECT_NE(other.seed, whole.seed);
  EXPECT_NE(other.seed, match_of(whole, 2).seed);
}

TEST(Scenario, ErrorsNameTheLineAndTheCause) {
  EXPECT_THAT(refusal(min + "slow_shar = 0.1"), AllOf(HasSubstr("a.toml, line 10"), HasSubstr("slow_shar")));
  EXPECT_THAT(refusal(min + "slow_share = 10"), AllOf(HasSubstr("line 10"), HasSubstr("from 0 to 1")));
  EXPECT_THAT(refusal(min + "slow_share = nan"), HasSubstr("from 0 to 1"));
  EXPECT_THAT(refusal(min + "slow_share = 0,1"), HasSubstr("line 10"));
  EXPECT_THAT(refusal(min + "[match]\ncost = \"9\""), AllOf(HasSubstr("line 11"), HasSubstr("whole number")));
  EXPECT_THAT(refusal(min + "[match]\nsegment_bytes = [9, 3]"), HasSubstr("segment_bytes"));
  EXPECT_THAT(refusal(absl::StrReplaceAll(min, {{"capacity = 1500", ""}})), HasSubstr("needs `capacity`"));
  EXPECT_THAT(refusal(with("do = \"explode\"")), AllOf(HasSubstr("line 12"), HasSubstr("stall_video")));
  EXPECT_THAT(refusal(absl::StrReplaceAll(min, {{"[network]", "[network]\nhttps = \"yes\""}})),
              HasSubstr("true or false"));
  EXPECT_THAT(refusal(with("do = \"kill\"")), HasSubstr("needs `target`"));
  EXPECT_THAT(refusal(with("do = \"kill\"\ntarget = \"site:-1\"")), HasSubstr("not a target"));
  EXPECT_THAT(refusal(with("do = \"kill\"\ntarget = \"machines:26\"")), HasSubstr("1 to 25"));
  EXPECT_THAT(refusal(with("do = \"goal\"\nshare = 0.1\nfor_s = 5")), HasSubstr("no key \"for_s\""));
}

TEST(Scenario, ResizingKeepsViewersPerMachineAndTheShapeOfTheSchedule) {
  const std::string text = with("do = \"kill\"\ntarget = \"machines:9\"\nfor_s = 20\n") +
                           "[[happening]]\nat_s = 20\ndo = \"crowd\"\ntarget = \"site:7\"\nviewers = 50000\n";
  const scenario settings = resized(parse_scenario(text, ""),
                                    {.sites = 6, .machines = 3, .density = 0.5, .duration_s = 50, .seed = 9});
  EXPECT_EQ(settings.network.capacity, 750);
  EXPECT_EQ(settings.match.seed, 9);
  EXPECT_EQ(settings.audience.viewers[1].viewers, 9000);
  EXPECT_EQ(settings.audience.viewers[1].at_s, 25);
  EXPECT_EQ(settings.happenings[0].for_s, 10);
  EXPECT_EQ(target_name(settings.happenings[0]), "machines:2");
  EXPECT_EQ(target_name(settings.happenings[1]), "site:1");
  EXPECT_EQ(settings.happenings[1].viewers, 450);
  EXPECT_EQ(resized(settings, {.density = 2, .capacity = 10}).network.capacity, 10);
}

TEST(Scenario, TheSharedRateIsThatOfTheLatestSqueezeInForceAndGrowsWithTheNetwork) {
  const scenario file =
      parse_scenario(read_scenario_text(TOUCHLINE_SOURCE_DIR "/scenarios/squeeze.toml"), "");
  std::vector<double> rates;
  for (const double at_s : {0, 30, 59, 60, 70, 75, 95}) {
    rates.push_back(shared_mbit_s_at(file, at_s));
  }
  EXPECT_THAT(rates, ElementsAre(1000, 168, 168, 1000, 210, 70, 210));
  EXPECT_EQ(shared_mbit_s_at(resized(file, {.sites = 3, .density = 0.1}), 80), 35);
  EXPECT_THAT(refusal(with("do = \"squeeze\"\nmbit_s = 5")), HasSubstr("add `shared_mbit_s`"));
  EXPECT_THAT(refusal(absl::StrReplaceAll(min, {{"[network]", "[network]\nother_downloads = 8"}})),
              HasSubstr("add `shared_mbit_s`"));
}

TEST(Scenario, TakesWhatItLeavesOutFromTheFileThatItIsBasedOn) {
  const testing::scratch_folder folder;
  util::write_file(folder.path() / "base.toml", with("do = \"goal\"\nshare = 0.1"));
  const auto read = [&](const std::string& text) {
    util::write_file(folder.path() / "own.toml", text);
    return parse_scenario(read_scenario_text(folder.path() / "own.toml"), "");
  };
  const scenario own = read("based_on = 'base.toml'\nnetwork.sites = 2");
  EXPECT_EQ(own.name, "día");
  EXPECT_EQ(own.network.sites, 2);
  EXPECT_EQ(own.network.capacity, 1500);
  EXPECT_EQ(own.happenings.at(0).share, 0.1);
  EXPECT_TRUE(read("based_on = 'base.toml'\nhappening = []").happenings.empty());
  for (const char* wrong : {"based_on = 'base.toml'\nnetwork.site = 2", "\nbased_on = 'own.toml'",
                            "\nbased_on = 'none.toml'", "\nbased_on = 1"}) {
    EXPECT_THAT([&] { read(wrong); },
                ::testing::ThrowsMessage<std::runtime_error>(HasSubstr("own.toml, line 2")));
  }
}

TEST(Scenario, AnyFileCanBePlayedAsALadder) {
  const scenario file = parse_scenario(min + "[match]\nparts = 4\nlanguages = 1", "a.toml");
  const scenario played = resized(file, {.ladder = {"360:500", "720"}, .pixels = true});
  EXPECT_THAT(rung_names(played.ladder), ElementsAre("720:3000", "360:500"));
  EXPECT_EQ(played.ladder.commentaries, 1);
  EXPECT_EQ(played.match.parts, 4);
  EXPECT_EQ(resized(file, {.ladder = {"360"}}).match.parts, 1);
  EXPECT_THROW(resized(file, {.pixels = true}), std::runtime_error);
  EXPECT_THAT(refusal(min + "[match]\nladder = [721]"), AllOf(HasSubstr("line 11"), HasSubstr("not a rung")));
}

TEST(Audience, FollowsTheCurveAndSkewsAsTold) {
  const scenario settings = parse_scenario(min + "site_skew = 1", "");
  const audience population(settings);
  EXPECT_EQ(population.slots_taken(25), 500000);
  EXPECT_EQ(population.slots_taken(99), 1000000);
  std::vector<double> by_site(40);
  std::vector<double> by_language(20);
  for (std::uint64_t slot = 0; slot < 100000; ++slot) {
    rng own = population.occupant(slot, 0);
    ++by_site[population.site_of(slot)];
    ++by_language[population.draw_choice(own, 0).language];
  }
  EXPECT_NEAR(by_site[0] / by_site[3], 4, 0.2);
  EXPECT_NEAR(by_language[0] / by_language[1], std::pow(2, 1.1), 0.1);
}

TEST(Audience, TheSeedAloneDecidesIt) {
  const auto first_sites = [](std::uint64_t seed) {
    const scenario settings = resized(parse_scenario(min, ""), {.seed = seed});
    std::vector<site_id> sites;
    sites.reserve(20);
    for (std::uint64_t slot = 0; slot < 20; ++slot) {
      sites.push_back(audience(settings).site_of(slot));
    }
    return sites;
  };
  EXPECT_EQ(first_sites(4), first_sites(4));
  EXPECT_NE(first_sites(4), first_sites(5));
}

TEST(Targets, ChooseAmongWhatRuns) {
  const name_table names(small_cluster(), small_catalogue());
  node_index dead = unknown_node;
  targets aims(names, [&](node_index node) { return node != dead; });
  const auto chosen = [&](target_kind target) {
    return aims.choose({.target = target, .number = 1}, rng(1), {5, 6, 9, 4, 0}).label;
  };
  EXPECT_EQ(chosen(target_kind::busiest_site), "site s1");
  EXPECT_EQ(chosen(target_kind::neighbour_site), "site s0");
  EXPECT_EQ(chosen(target_kind::busiest_machine), "machine s1-m0");
  dead = 2;
  EXPECT_EQ(chosen(target_kind::busiest_site), "site s0");
  EXPECT_EQ(chosen(target_kind::some_machines), "machine s0-m1");
  EXPECT_EQ(chosen(target_kind::random_origin), "origin origin0");
}

TEST(Workers, AreEnoughForTheFileLimitAndMoreWhileThereAreCores) {
  const scenario settings = resized(parse_scenario(min, ""), {.sites = 1});
  EXPECT_EQ(workers_needed(settings, 1, 20000), 2);
  EXPECT_EQ(workers_needed(settings, 1, 1000), 34);
  EXPECT_EQ(workers_needed(settings, 8, 20000), 8);
  EXPECT_THAT(*parse_cores("0-2,8"), ElementsAre(0, 1, 2, 8));
  EXPECT_FALSE(parse_cores("3-1"));
}

}  // namespace
}  // namespace touchline::rehearsal
