// What a host is given: keys and names for the nodes that it runs, and no others.
#include "cluster/config/host_keys.h"

#include <gmock/gmock.h>

#include "cluster/config/certificates.h"
#include "cluster/config/host_certificates.h"
#include "cluster/config/removed_nodes.h"
#include "ctl/cluster_layout.h"
#include "ctl/host_plan.h"
#include "ctl/joining_names.h"
#include "support/program.h"
#include "support/scratch_folder.h"
#include "util/files.h"
#include "util/json.h"

namespace touchline::ctl {
namespace {

namespace fs = std::filesystem;

class HostKeys : public ::testing::Test {
 protected:
  HostKeys() {
    apply_plan({.sites = {{"s0", {"e1"}}}, .origins = {"o1", "o2", "o3", "2001:db8::4"}}, file);
    std::ranges::find(file.nodes, "origin0", &cluster::node_section::name)->public_url =
        "https://in.example.com";
    file.cdns = {{"https://cdn.example.com"}};
    create_cluster(file);
    cluster::write_host_keys(file);
  }
  void add_edge_on(const std::string& host) {
    apply_plan({.sites = {{"s0", {host}}}}, file);
    cluster::issue_host_certificates(file);
    cluster::write_host_keys(file);
  }
  void join(const std::string& host, const std::string& public_url) const {
    cluster::settings_file joined = file;
    apply_plan({.sites = {{"s0", {host}}}}, joined);
    joined.nodes.back().public_url = public_url;
    require_own_names(joined);
  }

  testing::scratch_folder scratch;
  cluster::settings_file file{.listen = "0.0.0.0", .https = true, .path = scratch.path() / "touchline.toml"};
};

TEST_F(HostKeys, AnEdgeOnARemovedOriginsHostGetsNothingOfTheOrigins) {
  const fs::path keys = scratch.path() / "hosts/o1/keys";
  ASSERT_TRUE(fs::exists(keys / "etcd-key.pem"));
  cluster::add_removed_nodes(file, {"origin0"});
  add_edge_on("o1");
  EXPECT_FALSE(fs::exists(keys / "etcd-key.pem"));
  EXPECT_EQ(util::json::parse(util::read_file(keys / "secrets.json")).at("link_keys").size(), 1U);
  EXPECT_FALSE(cluster::names_host(util::read_file(keys / "https-o1.pem"), "in.example.com"));
}

TEST_F(HostKeys, ARemovedEdgeTakesNoShareOfItsHost) {
  cluster::add_removed_nodes(file, {"s0-m0"});
  add_edge_on("e1");
  const fs::path copied = scratch.path() / "hosts/e1/touchline.toml";
  util::write_file(copied, to_toml(file));
  EXPECT_EQ(cluster::load_node_settings(copied, "s0-m1").edges_on_host, 1U);
}

TEST_F(HostKeys, TheCommandWritesDownTheSecretsThatAnOlderReleaseLacked) {
  const fs::path secrets = scratch.path() / "keys/secrets.json";
  util::json stored = util::json::parse(util::read_file(secrets));
  stored.erase("cdn_token");
  util::write_file(secrets, stored.dump());
  ASSERT_EQ(testing::run_program({"keys", "--dir", scratch.path()}).status, 0);
  EXPECT_TRUE(util::json::parse(util::read_file(secrets)).contains("cdn_token"));
}

TEST_F(HostKeys, AJoiningHostMayAskOnlyForNamesOfItsOwn) {
  EXPECT_NO_THROW(join("e2", "https://e2.example.com"));
  for (const char* url :
       {"https://o2:1", "https://IN.example.com", "https://in.example.com.", "https://*.example.com",
        "https://[2001:DB8:0::4]:1", "https://cdn.example.com", "https://e1"}) {
    EXPECT_THROW(join("e2", url), std::invalid_argument) << url;
  }
  for (const char* host : {"O2", "in.example.com", "cdn.example.com"}) {
    EXPECT_THROW(join(host, ""), std::invalid_argument) << host;
  }
  cluster::add_removed_nodes(file, {"s0-m0"});
  EXPECT_NO_THROW(join("e2", "https://e1"));
}

}  // namespace
}  // namespace touchline::ctl
