#include "cluster/config/settings.h"
#include "util/cores.h"

#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include "build_paths.h"
#include "cluster/config/keys.h"
#include "cluster/config/settings_file.h"
#include "support/scratch_folder.h"
#include "util/files.h"

namespace touchline::cluster {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;
using touchline::testing::scratch_folder;

const std::string sample = R"(capacity = 1500
listen = "0.0.0.0"
[[site]]
name = "london"
x = 3
y = 4.5
[[node]]
name = "o0"
role = "origin"
host = "one"
port = 8100
peer_port = 8101
[[node]]
name = "e0"
role = "etcd"
host = "one"
port = 8102
peer_port = 8103
[[node]]
name = "o1"
role = "origin"
host = "two"
port = 8100
peer_port = 8101
[[node]]
name = "e1"
role = "etcd"
host = "two"
port = 8102
peer_port = 8103
[[node]]
name = "l0"
id = 2
site = "london"
host = "2001:db8::1"
port = 443
peer_port = 8101
capacity = 900
public_url = "https://london.example.com"
)";

std::string changed(const std::string& from, const std::string& to) {
  return absl::StrReplaceAll(sample, {{from, to}});
}

node_settings load(const scratch_folder& folder, const std::string& text, const std::string& name) {
  if (!has_keys(folder.path() / "keys")) {
    generate_keys(folder.path() / "keys", {"one", "two"});
  }
  util::write_file(folder.path() / "touchline.toml", text);
  return load_node_settings(folder.path() / "touchline.toml", name);
}

TEST(Settings, AnEdgeGetsItsPlaceAddressesAndOwnCapacity) {
  const scratch_folder folder;
  const node_settings edge = load(folder, sample, "l0");
  EXPECT_EQ(edge.self, 2U);
  EXPECT_EQ(edge.listen, "[::]:443");
  EXPECT_EQ(edge.capacity, 900U);
  EXPECT_EQ(edge.roster.nodes(2).peer_address(), "[2001:db8::1]:8101");
  EXPECT_EQ(edge.roster.nodes(2).public_url(), "https://london.example.com");
  EXPECT_EQ(edge.roster.sites(0).y(), 4.5);
  EXPECT_EQ(edge.secrets.link_keys.at(0).node_key.size(), 32U);
  EXPECT_TRUE(std::filesystem::is_directory(folder.path() / "data" / "l0"));
}

TEST(Settings, AnEdgeKnowsItsOwnLinkAndItsSites) {
  const scratch_folder folder;
  const std::string text = "link_mbit_s = 1000\n" + changed("y = 4.5", "link_mbit_s = 2.5");
  EXPECT_EQ(load(folder, text, "l0").link_mbit_s, 1000);
  const node_settings edge = load(folder, text + "link_mbit_s = 25000", "l0");
  EXPECT_EQ(edge.link_mbit_s, 25000);
  EXPECT_EQ(edge.site_link_mbit_s, 2.5);
}

TEST(Settings, AnOriginTriesItsOwnEtcdMemberFirst) {
  const scratch_folder folder;
  EXPECT_THAT(load(folder, sample, "o1").etcd.endpoints, ElementsAre("https://two:8102", "https://one:8102"));
  EXPECT_EQ(load(folder, sample, "e1").self, 1U);
}

TEST(Settings, AppendedNodesChangeNoIdAndShareTheirHostsCores) {
  const scratch_folder folder;
  const std::string longer =
      sample +
      to_toml(node_section{
          .name = "l1", .id = 3, .site = "london", .host = "2001:db8::1", .port = 1, .peer_port = 2});
  EXPECT_EQ(load(folder, longer, "l0").self, 2U);
  EXPECT_EQ(load(folder, longer, "l1").self, 3U);
  EXPECT_EQ(load(folder, longer, "l1").capacity, 1500U);
  EXPECT_EQ(load(folder, longer, "l1").cores, usable_cores() / 2.0);
}

TEST(Settings, PinnedEdgesOfOneHostTakeItsCoresInTurn) {
  const scratch_folder folder;
  const std::string longer =
      sample +
      to_toml(node_section{
          .name = "l1", .id = 3, .site = "london", .host = "2001:db8::1", .port = 1, .peer_port = 2});
  EXPECT_TRUE(load(folder, longer, "l0").pinned_to.empty());
  const std::string pinned = "pin_edges = true\n" + longer;
  const std::vector<int> cores = util::allowed_cores();
  const auto half = std::max<std::ptrdiff_t>(std::ssize(cores) / 2, 1);
  const auto second = cores.begin() + half % std::ssize(cores);
  EXPECT_EQ(load(folder, pinned, "l0").pinned_to, std::vector(cores.begin(), cores.begin() + half));
  EXPECT_EQ(load(folder, pinned, "l1").pinned_to, std::vector(second, second + half));
  EXPECT_TRUE(load(folder, pinned, "e1").pinned_to.empty());
}

TEST(Settings, NodesListenOnLoopbackUnlessToldOtherwise) {
  const scratch_folder folder;
  const std::string text = R"(etcd.endpoints = ["http://127.0.0.1:2379"]
    site = [{name = "a"}]
    node = [{name = "o", role = "origin", port = 1, peer_port = 2}, {name = "m", site = "a", port = 3, peer_port = 4}])";
  const node_settings origin = load(folder, text, "o");
  EXPECT_EQ(origin.listen, "127.0.0.1:1");
  EXPECT_EQ(origin.peer_listen, "127.0.0.1:2");
  EXPECT_THAT(origin.etcd.endpoints, ElementsAre("http://127.0.0.1:2379"));
  EXPECT_TRUE(origin.etcd_members.empty());
}

TEST(Settings, WritingAndReadingAgainChangesNothing) {
  settings_file file = parse_settings_file(sample, "s.toml");
  file.data_dir = "/srv/données \"x\"\\y";
  const settings_file again = parse_settings_file(to_toml(file), "s.toml");
  EXPECT_EQ(again.data_dir, file.data_dir);
  EXPECT_EQ(roster_of(again).SerializeAsString(), roster_of(file).SerializeAsString());
  EXPECT_EQ(to_toml(again), to_toml(file));
}

TEST(Settings, AFileSavedOnWindowsReadsTheSame) {
  EXPECT_EQ(to_toml(parse_settings_file("\xEF\xBB\xBF" + changed("\n", "\r\n\r\n"), "s.toml")),
            to_toml(parse_settings_file(sample, "s.toml")));
}

TEST(Settings, NamesMayHaveAccents) {
  EXPECT_EQ(roster_of(parse_settings_file(changed("\"london\"", "\"são-paulo\""), "s.toml")).sites(0).name(),
            "são-paulo");
}

TEST(Settings, MistakesAreNamedWithTheirLine) {
  const std::vector<std::array<std::string, 3>> mistakes{
      {"capacity = 1500", "capacty = 1500", "s.toml:1: there is no setting 'capacty'"},
      {"capacity = 900", "capasity = 900", "s.toml:38: there is no setting 'capasity'"},
      {"capacity = 1500", "capacity = 1.500", "s.toml:1: 'capacity' must be a whole number"},
      {"capacity = 1500", "capacity = -1", "s.toml:1: 'capacity' must be a whole number"},
      {"capacity = 1500", "version = 2", "s.toml:1: this program reads settings of version 1"},
      {"y = 4.5", "y = 4,5", "s.toml:6: "},
      {"y = 4.5", "y = nan", "s.toml:6: 'y' must be a number"},
      {"y = 4.5", "link_mbit_s = -1", "s.toml:3: link_mbit_s = -1 must be from 1 to"},
      {"[[site]]", "[site]", "s.toml:3: begin each site with a line [[site]]"},
      {"port = 443", "port = 70000", "s.toml:36: 'port' must be a whole number from 0 to 65535"},
      {"port = 443", "", "s.toml:31: 'port' is missing"},
      {"port = 443", "port = 8101", "s.toml:31: port 8101 on 2001:db8::1 already belongs to 'l0'"},
      {"id = 2", "id = 3", "s.toml:31: 'l0' has id 3 but stands in place 2"},
      {"\"o1\"", "\"o0\"", "s.toml:19: two nodes are called 'o0'"},
      {"\"l0\"", "\"../l0\"", "s.toml:31: '../l0' cannot name a node"},
      {"site = \"london\"", "site = \"London\"", "s.toml:31: edge 'l0' has site = \"London\""},
      {"example.com", "example.com/live", "s.toml:31: public_url"},
      {"listen = \"0.0.0.0\"", "", "s.toml:7: host 'one' is a name, so say where to listen"},
      {"capacity = 1500", "key_file = \"k.pem\"", "both certificate_file and key_file"},
  };
  for (const auto& mistake : mistakes) {
    EXPECT_THAT([&] { parse_settings_file(changed(mistake[0], mistake[1]), "s.toml"); },
                ThrowsMessage<std::runtime_error>(HasSubstr(mistake[2])));
  }
}

TEST(Settings, TheManualListsEverySettingAsItIsDeclared) {
  EXPECT_TRUE(util::read_file(TOUCHLINE_SOURCE_DIR "/docs/settings.md").ends_with(settings_reference()))
      << "docs/settings.md must end with:\n"
      << settings_reference();
}

TEST(Keys, AreEachClustersOwnPrivateAndNeverReplaced) {
  using std::filesystem::perms;
  const scratch_folder folder;
  generate_keys(folder.path() / "a", {"host"});
  generate_keys(folder.path() / "b", {});
  const secrets_file first = secrets_file::read(folder.path() / "a");
  EXPECT_NE(first.text("mesh_key"), secrets_file::read(folder.path() / "b").text("mesh_key"));
  EXPECT_NE(first.text("operator_token"), first.text("publisher_token"));
  for (const auto& entry : std::filesystem::recursive_directory_iterator(folder.path())) {
    EXPECT_EQ(entry.status().permissions() & (perms::group_all | perms::others_all), perms::none) << entry;
  }
  EXPECT_THROW(generate_keys(folder.path() / "a", {}), std::runtime_error);
  EXPECT_EQ(secrets_file::read(folder.path() / "a").text("mesh_key"), first.text("mesh_key"));
}

TEST(Keys, AMemberSecretShortEnoughToGuessIsRefused) {
  const scratch_folder folder;
  generate_keys(folder.path(), {});
  const auto file = folder.path() / "secrets.json";
  util::write_file(file, absl::StrReplaceAll(util::read_file(file),
                                             {{secrets_file::read(folder.path()).for_clients().member_secret,
                                               "sixteen bytes..."}}));
  EXPECT_THAT(
      [&] { secrets_file::read(folder.path()); },
      ThrowsMessage<std::runtime_error>(HasSubstr("'member_secret' must be text of at least 32 bytes")));
}

TEST(Keys, AnEmptyTokenIsRefused) {
  const scratch_folder folder;
  generate_keys(folder.path(), {});
  const auto file = folder.path() / "secrets.json";
  util::write_file(
      file, absl::StrReplaceAll(util::read_file(file),
                                {{secrets_file::read(folder.path()).for_clients().operator_token, ""}}));
  EXPECT_THAT([&] { secrets_file::read(folder.path()); },
              ThrowsMessage<std::runtime_error>(HasSubstr("operator_token")));
}

}  // namespace
}  // namespace touchline::cluster
