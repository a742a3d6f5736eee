package lab

import (
	"os"
	"os/exec"
)

// RunAsMember runs command to its end under the lab's account. Down also ends the servers that it leaves running.
func (l *Lab) RunAsMember(command *exec.Cmd) error {
	marker, err := l.createMarker()
	if err != nil {
		return err
	}
	defer marker.Close()
	command.ExtraFiles = []*os.File{marker}
	l.state.Account.PrepareCommand(command)
	return command.Run()
}
