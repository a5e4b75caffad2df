#pragma once

#include <gtest/gtest.h>
#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>

namespace tidemesh {

// A test with an empty folder of its own.
class FolderTest : public testing::Test {
 protected:
  FolderTest() { std::filesystem::create_directories(folder_); }
  ~FolderTest() override { std::filesystem::remove_all(folder_); }

  std::string write(const std::string& name, const std::string& text) const {
    std::ofstream(folder_ + name) << text;
    chmod((folder_ + name).c_str(), 0600);
    return folder_ + name;
  }

  const std::string folder_ = testing::TempDir() + "tidemesh-test-" + std::to_string(getpid()) + "/";
};

}  // namespace tidemesh
